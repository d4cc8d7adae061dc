package dev.zaffre.bench.data;

import java.util.List;

/** The changes of {@code plan} that the tables include: the first ones of each serial kind, and some ingested rows. */
public record LiveState(
        LivePlan plan, int productVersion, int correctionCount, int erasureCount, List<RowRange> ingestedRows) {
    public static final LiveState NONE = new LiveState(LivePlan.NONE, 0, 0, 0, List.of());
}
