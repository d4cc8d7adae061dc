package dev.zaffre.plan;

/** What a join emits for a probe row. A build row matches if its keys are equal and not NULL, and the conditions hold. */
public enum JoinType {
    /** One row for each match. */
    INNER,
    /** One row for each match, or one with NULL build columns. */
    LEFT,
    /** As LEFT, with at most one match, which is arbitrary. Keys that are not exact may miss it, so it serves only hints. */
    LEFT_ANY,
    /** The probe row, if it has a match. */
    SEMI,
    /** The probe row, if it has no match. */
    ANTI,
    /** The probe row and a BOOLEAN that tells whether it has a match, as EXISTS does. */
    MARK,
    /** As MARK with the three-valued result of IN. It has one key and neither a build filter nor a residual. */
    NULL_AWARE_MARK,
    /**
     * Nothing for each row. At its end, a task emits a bitmap of the build rows that matched, as (word index, bits)
     * BIGINT pairs, for {@link PlanNode.ImageRows}.
     */
    MATCHED_ROWS,
    /**
     * The probe row, if its keys may be among those from which {@link PlanNode.BuildRuntimeFilter} has built the image. Other rows may
     * pass too. Since cluster version 12.
     */
    RUNTIME_FILTER
}
