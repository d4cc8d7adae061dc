package dev.zaffre.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.dispatch.ControlMessages.Start;
import dev.zaffre.dispatch.DispatchTree.Child;
import dev.zaffre.dispatch.layout.TaskLayout;
import dev.zaffre.dispatch.layout.WorkerGrid;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class DispatchTreeTest {
    @Property(tries = 200, seed = "2", shrinking = ShrinkingMode.OFF)
    void aStartReachesEachWorkerWithTasksOnce(@ForAll long seed) {
        Random random = new Random(seed);
        WorkerGrid grid = new WorkerGrid(1 + random.nextInt(1_200), 2 + random.nextInt(40));
        double density = random.nextDouble();
        BitSet workers = new BitSet();
        IntStream.range(0, grid.workerCount())
                .filter(_ -> random.nextDouble() < density)
                .forEach(workers::set);
        Start start = new Start(
                "attempt",
                1,
                FinishedAttempts.NONE,
                1,
                1,
                grid,
                workers.toByteArray(),
                random.nextDouble(),
                false,
                TaskLayout.COORDINATOR,
                0);

        List<Integer> receivers = new ArrayList<>();
        deliverStart(start, TaskLayout.COORDINATOR, receivers, random);

        assertThat(receivers.stream().sorted())
                .isEqualTo(workers.stream().boxed().toList());
    }

    private static void deliverStart(Start start, int sender, List<Integer> receivers, Random random) {
        List<Child> children = new DispatchTree(
                        start, sender, _ -> random.nextInt(start.grid().workerCount()), _ -> null)
                .getChildren();
        int levelCount = sender == TaskLayout.COORDINATOR ? 1 : start.grid().getMaxDepth();
        assertThat(children).hasSizeLessThanOrEqualTo(start.grid().fanIn() * levelCount);
        for (Child child : children) {
            receivers.add(child.workerIndex());
            deliverStart(start.forChild(sender, child.depth()), child.workerIndex(), receivers, random);
        }
    }
}
