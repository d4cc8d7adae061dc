package dev.zaffre.table.load;

import dev.zaffre.table.metadata.Lineage;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestPart;
import java.util.IdentityHashMap;
import java.util.List;

/** Tells what remains of loaded source files in one table version. Not thread-safe. */
public final class SourceStates {
    /** How many of a source's rows the table has. */
    public enum State {
        /** All of them. */
        INTACT,
        /** Any number: a delete has rewritten a data file that had some of them. */
        UNCERTAIN,
        /** None. */
        DELETED
    }

    private final IdentityHashMap<ManifestPart, List<Lineage>> lineagesByPart = new IdentityHashMap<>();
    private final Manifest table;

    public SourceStates(Manifest table) {
        this.table = table;
    }

    /** Returns the state of {@code sources}, which had rows. It reads the manifest's parts only after a delete has affected them. */
    public State getState(Lineage sources) {
        if (!sources.isEmpty() && !table.loadHistory().deletedSources().intersects(sources)) {
            return State.INTACT;
        }
        return mayHaveRows(sources) ? State.UNCERTAIN : State.DELETED;
    }

    /** Returns whether the lineage of any data file has one of {@code sources}. */
    boolean mayHaveRows(Lineage sources) {
        return table.parts().stream()
                .filter(part -> part.lineage().intersects(sources))
                .flatMap(part -> lineagesByPart.computeIfAbsent(part, SourceStates::listLineages).stream())
                .anyMatch(sources::intersects);
    }

    private static List<Lineage> listLineages(ManifestPart part) {
        return part.entries().stream().map(Manifest.Entry::lineage).distinct().toList();
    }
}
