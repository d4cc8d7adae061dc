package dev.zaffre.table.catalog;

import dev.zaffre.plan.RelationName;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one commit has done to one table, view, schema or role. The row counts are those of a stored table. */
public record CommittedChange(
        Author author,
        String objectName,
        String action,
        @Nullable Long previousRowCount,
        @Nullable Long rowCount) {
    /** A user and its statement or command. */
    public record Author(String userName, String statement) {}

    /** Describes {@code update}, which has led from {@code before} to {@code after}. It omits temporary objects, and the maintenance of materialized views. */
    public static List<CommittedChange> describeUpdate(
            Author author, CatalogUpdate update, TableSet before, TableSet after) {
        CatalogState base = update.getBase();
        CatalogState next = update.applyTo(base);
        List<CommittedChange> changes = new ArrayList<>();
        for (EntryKind<?> kind : List.of(EntryKind.TABLE, EntryKind.VIEW, EntryKind.SCHEMA)) {
            for (String name : next.listChangedNames(kind, base)) {
                String action = findAction(base.findEntry(kind, name), next.findEntry(kind, name));
                if (action != null && !RelationName.isTemporarySchema(name)) {
                    changes.add(new CommittedChange(
                            author,
                            RelationName.formatKey(name),
                            action,
                            findRowCount(before, name),
                            findRowCount(after, name)));
                }
            }
        }
        Set<String> changedNames =
                changes.stream().map(CommittedChange::objectName).collect(Collectors.toSet());
        Stream.concat(
                        next.listChangedNames(EntryKind.GRANTS, base).stream().map(AccessEntries::formatObjectName),
                        next.listChangedNames(EntryKind.GRANTS, base).isEmpty()
                                ? next.listChangedNames(EntryKind.ROLE, base).stream()
                                : Stream.empty())
                .filter(name -> !changedNames.contains(name))
                .distinct()
                .forEach(name -> changes.add(new CommittedChange(author, name, "GRANT", null, null)));
        return changes;
    }

    /** Returns the part of this append that adds {@code addedRowCount} rows after {@code precedingRowCount} others. */
    CommittedChange selectAppend(long precedingRowCount, long addedRowCount) {
        long startRowCount = Objects.requireNonNullElse(previousRowCount, 0L) + precedingRowCount;
        return new CommittedChange(author, objectName, action, startRowCount, startRowCount + addedRowCount);
    }

    private static @Nullable String findAction(@Nullable Record previous, @Nullable Record next) {
        if (previous == null || next == null) {
            return previous == null ? "CREATE" : "DROP";
        }
        if (!(previous instanceof TableEntry old && next instanceof TableEntry table) || old.id() != table.id()) {
            return "REPLACE";
        }
        return table.isView() || old.blobIds().equals(table.blobIds()) ? null : "WRITE";
    }

    private static @Nullable Long findRowCount(TableSet tables, String name) {
        return tables.findTable(name)
                .map(table -> table.getManifest().schema().rowCount())
                .orElse(null);
    }
}
