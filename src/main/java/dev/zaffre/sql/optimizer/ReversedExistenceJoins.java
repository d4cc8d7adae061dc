package dev.zaffre.sql.optimizer;

import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.sql.logical.JoinKey;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.Aggregate;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relation.Scan;
import dev.zaffre.sql.logical.Relations;
import java.util.List;

/**
 * Finds the rows of a dimension that a large input references, or does not, by marking them in the dimension's shared
 * image, instead of grouping that input into a private image of its keys.
 */
record ReversedExistenceJoins(Estimator estimator, JoinPolicy joinPolicy) {
    /** One task reads the unmarked rows, so they must be a small part of the work. */
    private static final double MIN_ANTI_SIZE_RATIO = 8;

    /** The marked rows are at most the keys that one task would otherwise index. */
    private static final double MIN_SEMI_SIZE_RATIO = 0.25;
    /** That task also receives a bitmap from every other task; with more workers, these are larger than the keys. */
    private static final int MAX_WORKER_COUNT = 16;

    Relation rewrite(Relation relation) {
        Relation rewritten = Relations.mapInputs(relation, this::rewrite);
        return rewritten instanceof Join join
                        && (join.kind() == JoinKind.ANTI || join.kind() == JoinKind.SEMI)
                        && join.right() instanceof Aggregate keys
                        && keys.aggregations().isEmpty()
                ? reverse(join, keys.input())
                : rewritten;
    }

    /** Applies {@code join}, whose right side is the distinct keys of {@code references}, to the scan that it probes from. */
    private Relation reverse(Join join, Relation references) {
        Relation probe = join.left();
        while (probe instanceof Join earlier && !earlier.kind().preservesRight()) {
            probe = earlier.left();
        }
        JoinKind kind = join.kind() == JoinKind.SEMI ? JoinKind.RIGHT_SEMI : JoinKind.RIGHT_ANTI;
        return probe instanceof Scan dimension && shouldReverse(join, dimension, references)
                ? Relations.replaceProbeScan(join.left(), new Join(kind, references, dimension, join.conditions()))
                : join;
    }

    private boolean shouldReverse(Join join, Scan dimension, Relation references) {
        double rowCount = (double) dimension.table().rowCount();
        List<JoinKey> keys = JoinKey.list(join);
        return keys.size() == 1
                && join.conditions().size() == 1
                && !keys.getFirst().nullSafe()
                && keys.getFirst().left() instanceof ColumnReference key
                && dimension.columns().containsKey(key)
                && 2 * estimator.estimateDistinctCount(key) >= rowCount
                && joinPolicy.isShareable(dimension.table())
                && estimator.estimateRowCount(references)
                        >= (join.kind() == JoinKind.SEMI ? MIN_SEMI_SIZE_RATIO : MIN_ANTI_SIZE_RATIO) * rowCount
                && Estimator.countLargestTable(references) > rowCount
                && estimator.estimateWorkerCount(references) <= MAX_WORKER_COUNT;
    }
}
