package dev.zaffre.bench.change;

import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The changes and the reads of one table.
 *
 * @param additions add the tables that exist during the whole run
 * @param sources one for each concurrent client; no two change the same partition
 */
record TableWorkload(
        List<PlannedChange> additions,
        List<ChangeSource> sources,
        List<ReadStatement> statements,
        List<AuditView> views) {
    TableWorkload(List<PlannedChange> additions, List<ChangeSource> sources, List<ReadStatement> statements) {
        this(additions, sources, statements, List.of());
    }

    /** An endless sequence of changes. Each must have taken effect before the next is drawn. */
    interface ChangeSource {
        PlannedChange drawChange(RandomGenerator random);
    }
}
