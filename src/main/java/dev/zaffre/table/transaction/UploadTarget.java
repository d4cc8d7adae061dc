package dev.zaffre.table.transaction;

import dev.zaffre.columnar.Column;
import dev.zaffre.plan.RelationName;
import dev.zaffre.sql.ast.Identifier;
import dev.zaffre.sql.ast.Position;
import dev.zaffre.sql.ast.QualifiedName;
import dev.zaffre.sql.ast.WriteStatement.CopyFrom;
import dev.zaffre.table.catalog.CatalogState;
import dev.zaffre.table.catalog.CatalogUpdate;
import java.util.List;

/** The table and the {@code columns} to which a COPY FROM STDIN was bound before its client sent the rows. */
public record UploadTarget(String tableKey, List<Column> columns, RelationIdentities identity) {
    public UploadTarget(String tableKey, List<Column> columns, CatalogState planned) {
        this(tableKey, columns, RelationIdentities.read(planned, List.of(tableKey)));
    }

    /** Returns {@code copy} with the exact names of this target. Throws WRITE_CONFLICT if they denote others in {@code latest}. */
    public CopyFrom applyTo(CopyFrom copy, CatalogState latest) {
        identity.requireSame(latest, new CatalogUpdate(latest));
        Position position = copy.table().position();
        RelationName name = RelationName.parseKey(tableKey);
        return new CopyFrom(
                new QualifiedName(List.of(
                        new Identifier(position, name.schemaName()), new Identifier(position, name.simpleName()))),
                columns.stream()
                        .map(column -> new Identifier(position, column.name()))
                        .toList(),
                copy.url(),
                copy.options());
    }
}
