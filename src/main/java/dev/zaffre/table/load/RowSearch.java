package dev.zaffre.table.load;

import dev.zaffre.plan.PlanNode;
import dev.zaffre.table.metadata.Manifest;
import java.util.List;

/** Reads stored files of one table. */
@FunctionalInterface
public interface RowSearch {
    /** Returns whether the filter of {@code scan} is true for any row of {@code files}. It blocks. */
    boolean hasMatchingRow(List<Manifest.Entry> files, PlanNode.Scan scan);
}
