package dev.zaffre.table.view;

import dev.zaffre.sql.view.RowChange;
import dev.zaffre.sql.view.SourceRows;
import dev.zaffre.table.coverage.CoverageUnit;
import dev.zaffre.table.coverage.FileSet;
import dev.zaffre.table.metadata.PartSubset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an update changes in the rows that one unit aggregates. Its methods may run plans. */
interface UnitChange {
    /** Returns the unit before the update. */
    CoverageUnit getUnit();

    /** Returns the unit's fact files after the update. */
    List<FileSet> getFactSets();

    /** Returns the files of {@link #getFactSets}. */
    List<PartSubset> listFactFiles();

    /** Returns the fact files that {@link #describeDifference} may read. */
    List<PartSubset> listComparedFiles();

    /** Returns nothing if so many rows change that it costs less to aggregate {@link #describeRows}. */
    @Nullable
    RowChange describeDifference(MaintenancePlans plans);

    /** Returns all rows of the unit after the update. */
    SourceRows describeRows(MaintenancePlans plans);
}
