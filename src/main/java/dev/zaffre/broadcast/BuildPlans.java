package dev.zaffre.broadcast;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.SqlState;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.Fragment.Placement;
import dev.zaffre.plan.ImageSpec;
import dev.zaffre.plan.ImageSpec.TableImage;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Creates the plans that build images, and reads their results. */
final class BuildPlans {
    private static final Output GATHER = new Output.Gather(null);
    private static final Column RESULT_COLUMN = new Column("sections", Type.VARCHAR);
    private static final int ESTIMATED_RESULT_SIZE = 1024;

    private BuildPlans() {}

    /** Returns a plan that sends {@code columns} of a whole table to {@code builder}. */
    static QueryPlan createTablePlan(TableImage table, List<Column> columns, BuildRequest request, LiveWorker builder) {
        List<Integer> outputs = IntStream.range(0, columns.size()).boxed().toList();
        PlanNode scan = new PlanNode.Scan(table.tableName(), table.tableVersion(), columns, null, outputs);
        PlanNode compression = new PlanNode.CompressStrings(scan, request.keys());
        // Every query waits for the scan, so it gets as many tasks as it has splits.
        Fragment scanFragment = new Fragment(0, compression, Placement.SOURCE, GATHER, Integer.MAX_VALUE, null);
        PlanNode input = new PlanNode.RemoteSource(List.of(0), scan.getOutputTypes());
        return appendBuild(List.of(), List.of(scanFragment), input, Integer.MAX_VALUE, request, builder);
    }

    /** Returns {@code subquery} with its ROOT fragment moved to {@code builder}. */
    static QueryPlan createSubqueryPlan(QueryPlan subquery, BuildRequest request, LiveWorker builder) {
        Fragment root = subquery.getRoot();
        List<Fragment> producers = subquery.fragments().subList(0, root.id());
        return appendBuild(subquery.images(), producers, root.root(), root.estimatedInputRowCount(), request, builder);
    }

    static BuildRequest.Result parseResult(List<List<Object>> rows) {
        BuildRequest.Result result =
                BuildRequest.parseJson((String) rows.getFirst().getFirst(), BuildRequest.Result.class);
        if (result.failure() != null) {
            throw new ZaffreException(
                    result.failure().code(),
                    SqlState.findByCode(result.failure().sqlState()),
                    result.failure().message());
        }
        return result;
    }

    private static QueryPlan appendBuild(
            List<ImageSpec> images,
            List<Fragment> producers,
            PlanNode input,
            long inputRowCount,
            BuildRequest request,
            LiveWorker builder) {
        int buildId = producers.size();
        PlanNode build = new PlanNode.BuildImage(input, BuildRequest.formatJson(request));
        PlanNode result = new PlanNode.RemoteSource(List.of(buildId), build.getOutputTypes());
        List<Fragment> fragments = new ArrayList<>(producers);
        fragments.add(new Fragment(buildId, build, Placement.SINGLE, GATHER, inputRowCount, builder.id()));
        fragments.add(new Fragment(buildId + 1, result, Placement.ROOT, GATHER, 1, null));
        return new QueryPlan(List.of(RESULT_COLUMN), images, List.copyOf(fragments), false, 1, ESTIMATED_RESULT_SIZE);
    }
}
