package dev.zaffre.table.coverage;

import java.util.Collection;
import java.util.List;

/**
 * States that the rows of {@code stateFiles} are the aggregate of exactly the rows of {@code factFiles}. Files are immutable,
 * so this stays true for as long as all of them exist. The units of a view share no file.
 */
public record CoverageUnit(List<FileSet> factFiles, List<FileSet> stateFiles, Status status) {
    /** The names are part of the stored format. */
    public enum Status {
        /** Each group has one row. */
        MERGED,
        /** The union of several units, in which a group may have several rows. */
        UNMERGED,
        /** The view's query fails on a row of the fact files. They stay uncovered, and are not tried again. */
        FAILED
    }

    /** Returns the unit that has the files of all {@code units}. It has failed if one of them has. */
    public static CoverageUnit combineUnits(Collection<CoverageUnit> units) {
        if (units.size() == 1) {
            return units.iterator().next();
        }
        List<FileSet> factFiles = FileSet.coalesceSets(
                units.stream().flatMap(unit -> unit.factFiles.stream()).toList());
        return units.stream().anyMatch(CoverageUnit::hasFailed)
                ? new CoverageUnit(factFiles, List.of(), Status.FAILED)
                : new CoverageUnit(
                        factFiles,
                        FileSet.coalesceSets(units.stream()
                                .flatMap(unit -> unit.stateFiles.stream())
                                .toList()),
                        Status.UNMERGED);
    }

    public boolean hasFailed() {
        return status == Status.FAILED;
    }
}
