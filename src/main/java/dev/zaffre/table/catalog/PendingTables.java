package dev.zaffre.table.catalog;

import dev.zaffre.table.metadata.ManifestIndex;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;

/** The tables that one background task must visit, so that its idle rounds cost nothing for each table. Thread-safe. */
public final class PendingTables {
    private final TablePins pins;
    /** A version is added shortly before it becomes current. */
    private final Map<String, ManifestIndex> versionsByName = new ConcurrentHashMap<>();

    private final AtomicBoolean hasListedTables = new AtomicBoolean();

    PendingTables(TablePins pins) {
        this.pins = pins;
    }

    /** Calls {@code completeTable} with the current version of each table, unless it has returned true for that version. */
    public void visitTables(BiPredicate<TableSet, TableVersion> completeTable) {
        if (!hasListedTables.getAndSet(true)) {
            addAllTables();
        }
        for (String name : List.copyOf(versionsByName.keySet())) {
            TableSet tables = pins.getCurrent();
            tables.findTable(name)
                    .filter(table -> completeTable.test(tables, table))
                    .ifPresent(table -> versionsByName.remove(name, table.getIndex()));
        }
    }

    public void addAllTables() {
        pins.getCurrent()
                .listTables()
                .forEach(table -> versionsByName.putIfAbsent(getName(table.getIndex()), table.getIndex()));
    }

    void replaceTables(List<ManifestIndex> added, List<ManifestIndex> removed) {
        removed.forEach(table -> versionsByName.remove(getName(table)));
        added.forEach(table -> versionsByName.put(getName(table), table));
    }

    private static String getName(ManifestIndex table) {
        return table.getManifest().schema().name();
    }
}
