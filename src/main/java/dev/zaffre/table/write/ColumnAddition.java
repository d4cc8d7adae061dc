package dev.zaffre.table.write;

import com.google.common.collect.Lists;
import dev.zaffre.columnar.Column;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.RelationName;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.sql.write.WritePlan;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestRevision;
import dev.zaffre.table.metadata.TableProperties;
import dev.zaffre.table.transaction.Operation;
import dev.zaffre.table.transaction.RevisionCommitter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Adds columns to a table. It rewrites nothing, because a column is NULL in the files that lack it. */
public record ColumnAddition(TableIdentity table, List<WritePlan.NewColumn> columns, RevisionCommitter committer)
        implements Operation {
    @Override
    public void applyTo(TableSet tables, CatalogUpdate update) throws IOException {
        TableVersion latest = table.resolveIn(tables);
        Manifest manifest = latest.getManifest();
        Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        manifest.schema().columns().forEach(column -> names.add(column.name()));
        List<TableSchema.TableColumn> added = new ArrayList<>();
        List<TableProperties.ColumnConstraint> constraints =
                new ArrayList<>(manifest.properties().constraints());
        for (WritePlan.NewColumn definition : columns) {
            Column column = definition.column();
            if (!names.add(column.name())) {
                throw new ZaffreException(
                        ErrorCode.INVALID_SQL,
                        "Table %s already has a column %s"
                                .formatted(RelationName.formatKey(table.name()), column.name()));
            }
            added.add(new TableSchema.TableColumn(column.name(), column.type(), 0, 0, null, null));
            if (definition.maxLength() > 0) {
                constraints.add(new TableProperties.ColumnConstraint(
                        column.name(), /* isNotNull= */ false, definition.maxLength()));
            }
        }
        ManifestRevision revision = new ManifestRevision(latest.getIndex());
        revision.appendFiles(
                Manifest.of(new TableSchema(table.name(), "", added, 0, null), manifest.replicaCount(), List.of()));
        revision.setProperties(manifest.properties()
                .withConstraints(List.copyOf(constraints))
                .withDeclaredTypes(Lists.transform(added, TableSchema.TableColumn::name)));
        committer.addRevision(update, table.name(), revision);
    }
}
