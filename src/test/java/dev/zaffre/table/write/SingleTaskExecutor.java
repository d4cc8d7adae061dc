package dev.zaffre.table.write;

import com.google.common.collect.Iterables;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.coordinator.scheduling.RequiredWorkerLostException;
import dev.zaffre.execution.LimitOperator;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.execution.expression.ProjectOperatorFactory;
import dev.zaffre.execution.sort.SortFactory;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.storage.file.BlockingHandlers;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.testing.OperatorHarness;
import dev.zaffre.transport.RequestType;
import dev.zaffre.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs the units of writes that have one task, for tests of the storage without a query engine. */
public record SingleTaskExecutor(ReplicaLocations locations) implements WriteExecutor {
    public static final RequestType<Chain, ChainResult> RUN_CHAIN =
            new RequestType<>("test.run_chain", Chain.class, ChainResult.class);

    public record Chain(PlanNode root) {}

    /** The descriptors of a writer, or an empty array for each row of another chain. */
    public record ChainResult(List<byte[]> rows) {}

    public static void registerHandler(Transport transport, WriteOperators operators) {
        new BlockingHandlers(transport, BlockingTasks::start).register(RUN_CHAIN, (_, chain) -> {
            try (OperatorHarness harness = new OperatorHarness(4096)) {
                return new ChainResult(runChain(chain.root(), operators, harness).stream()
                        .map(row -> row.getFirst() instanceof byte[] bytes ? bytes : new byte[0])
                        .toList());
            }
        });
    }

    static List<List<Object>> runChain(PlanNode root, WriteOperators operators, OperatorHarness harness) {
        return harness.run(root.listSteps().stream()
                .<OperatorFactory>map(step -> switch (step) {
                    case PlanNode.Project project -> new ProjectOperatorFactory(project);
                    case PlanNode.Sort sort -> new SortFactory(sort);
                    case PlanNode.Limit limit -> _ -> new LimitOperator(limit);
                    default -> operators.createFactory(step);
                })
                .toArray(OperatorFactory[]::new));
    }

    @Override
    public CompletableFuture<List<List<Object>>> startPlan(QueryPlan plan) {
        Fragment task = Iterables.getOnlyElement(
                plan.fragments().subList(0, plan.getRoot().id()));
        ReplicaLocations.Worker worker = locations.findWorker(task.requiredWorkerId());
        if (worker == null) {
            throw new RequiredWorkerLostException(task.requiredWorkerId());
        }
        return worker.connection()
                .call(RUN_CHAIN, new Chain(task.root()), Duration.ofMinutes(10))
                .thenApply(result -> result.rows().stream()
                        .map(bytes -> List.<Object>of(bytes))
                        .toList());
    }

    @Override
    public int getTaskLimit(String workerId) {
        return 2;
    }
}
