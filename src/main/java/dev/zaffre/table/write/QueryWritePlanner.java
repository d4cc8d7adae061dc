package dev.zaffre.table.write;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanChains;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.WriteSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Turns the plan of a query into one that stores its rows. */
final class QueryWritePlanner {
    private QueryWritePlanner() {}

    /**
     * Returns {@code query} with a table writer in each task that sends rows to the root. If the root has work of its own, or the
     * rows are few, one task on a worker does that work and writes them.
     *
     * @param values computes the stored columns from the query's result
     */
    static QueryPlan planWrite(QueryPlan query, List<Expression> values, WriteSteps steps, long maxTaskByteCount) {
        return addWriters(query, values, steps.target().properties().fileRowCount() / 4, rows -> {
            PlanNode.TableWrite write = (PlanNode.TableWrite)
                    steps.writeRows(steps.rows().createStep(rows, List.of()), WriteSpec.FileKeys.NONE);
            return new PlanNode.TableWrite(write.input(), write.spec().withMaxByteCount(maxTaskByteCount));
        });
    }

    /** Like {@link #planWrite}, with any writer that emits one VARBINARY. Up to {@code minParallelRowCount} rows are few. */
    static QueryPlan addWriters(
            QueryPlan query, List<Expression> values, long minParallelRowCount, UnaryOperator<PlanNode> addWriter) {
        boolean fillsSeveralFiles = query.estimatedRowCount() > minParallelRowCount;
        QueryPlan plan = fillsSeveralFiles && onlyCollectsRows(query) ? query : query.moveRootToWorker();
        Fragment root = plan.getRoot();
        List<Integer> producerIds = ((PlanNode.RemoteSource) root.getSource()).fragmentIds();
        List<Fragment> fragments = new ArrayList<>(plan.fragments());
        for (int id : producerIds) {
            Fragment producer = fragments.get(id);
            PlanNode rows = new PlanNode.Project(PlanChains.replaceSource(root.root(), producer.root()), null, values);
            PlanNode chain = addWriter.apply(rows);
            fragments.set(
                    id,
                    new Fragment(
                            id,
                            chain,
                            producer.placement(),
                            FragmentList.GATHER,
                            producer.estimatedInputRowCount(),
                            null));
        }
        PlanNode results = new PlanNode.RemoteSource(producerIds, List.of(Type.VARBINARY));
        fragments.set(root.id(), new Fragment(root.id(), results, root.placement(), FragmentList.GATHER, 1, null));
        return new QueryPlan(
                List.of(),
                plan.images(),
                List.copyOf(fragments),
                false,
                query.estimatedRowCount(),
                query.estimatedRowSize());
    }

    private static boolean onlyCollectsRows(QueryPlan query) {
        Fragment root = query.getRoot();
        return root.getSource() instanceof PlanNode.RemoteSource source
                && root.listSteps().stream().skip(1).allMatch(PlanNode.Project.class::isInstance)
                && source.fragmentIds().stream()
                        .noneMatch(id -> query.fragments().get(id).output() instanceof Output.Merge);
    }
}
