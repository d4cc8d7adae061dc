package dev.zaffre.table.write;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Column;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.RelationName;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.EntryKind;
import dev.zaffre.table.catalog.TableEntry;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.MatchingFiles;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table as a statement has read it. Its {@code id} tells it from another one that later has the same name. */
public record TableIdentity(String name, long id, List<Column> columns) {
    public static TableIdentity read(TableSet tables, String name) {
        return new TableIdentity(
                name,
                requireNonNull(tables.getState().findEntry(EntryKind.TABLE, name))
                        .id(),
                listColumns(tables.getReadableTable(name).getManifest()));
    }

    /** Returns the table's version in {@code tables}, or throws WRITE_CONFLICT. */
    public TableVersion resolveIn(TableSet tables) {
        TableEntry entry = tables.getState().findEntry(EntryKind.TABLE, name);
        if (entry == null || entry.id() != id) {
            throw createConflict("was dropped or replaced");
        }
        return tables.getReadableTable(name);
    }

    /** Throws WRITE_CONFLICT unless the files in which {@code filter} may be true, or all files, are the same in {@code tables} as in {@code read}. */
    public void requireSameRows(Manifest read, TableSet tables, CatalogUpdate update, PlanNode.@Nullable Scan filter) {
        update.requireUnchanged(EntryKind.TABLE, name);
        Manifest latest = resolveIn(tables).getManifest();

        if (!latest.schema().version().equals(read.schema().version())
                && (!hasSameColumns(latest) || !listFileIds(latest, filter).equals(listFileIds(read, filter)))) {
            throw createConflict("was changed by another transaction");
        }
    }

    public boolean hasSameColumns(Manifest latest) {
        return columns.equals(listColumns(latest));
    }

    public ZaffreException createConflict(String event) {
        return new ZaffreException(
                ErrorCode.WRITE_CONFLICT,
                "Table " + RelationName.formatKey(name) + " " + event + " during the write, which had no effect");
    }

    public static Set<Long> listFileIds(Manifest table, PlanNode.@Nullable Scan filter) {
        return streamFiles(table, filter).map(Manifest.Entry::fileId).collect(Collectors.toSet());
    }

    /** Returns the files in which {@code filter} may be true, or all files. */
    public static Stream<Manifest.Entry> streamFiles(Manifest table, PlanNode.@Nullable Scan filter) {
        if (filter == null) {
            return table.entries().stream();
        }
        MatchingFiles matching = MatchingFiles.find(table, filter);
        return Stream.concat(matching.whollyMatching().stream(), matching.undecided().stream());
    }

    private static List<Column> listColumns(Manifest table) {
        return Manifest.listStoredColumns(table.schema().columns());
    }
}
