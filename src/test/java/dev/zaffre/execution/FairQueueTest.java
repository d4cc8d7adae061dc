package dev.zaffre.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class FairQueueTest {
    private static final int SLICE_COUNT = 5_000;

    /** A task that is always runnable. */
    private static final class Runner {
        final FairQueue<Runner> leaf;
        int sliceCount;

        Runner(FairQueue<Runner> leaf) {
            this.leaf = leaf;
            leaf.add(this);
        }
    }

    @Property(tries = 30, seed = "1")
    void usersShareByWeightWhateverTheirNumberOfQueries(
            @ForAll @Size(min = 1, max = 6) List<@IntRange(min = 1, max = 10) Integer> weights) {
        FairQueue<Runner> root = createRoot();
        List<List<Runner>> runnersByUser = new ArrayList<>();
        for (int user = 0; user < weights.size(); user++) {
            FairQueue<Runner> userQueue = root.getChild(user, weights.get(user));
            runnersByUser.add(IntStream.rangeClosed(0, 8 * user)
                    .mapToObj(application -> new Runner(userQueue.getChild(application)))
                    .toList());
        }
        runSlices(root);

        double totalWeight = weights.stream().mapToInt(Integer::intValue).sum();
        for (int user = 0; user < weights.size(); user++) {
            assertThat(runnersByUser.get(user).stream()
                            .mapToDouble(runner -> runner.sliceCount)
                            .sum())
                    .isCloseTo(SLICE_COUNT * weights.get(user) / totalWeight, within(12.0));
        }
    }

    @Property(tries = 10, seed = "1")
    void theLowestLevelGetsTheSameShareAtAnyScale(@ForAll @IntRange(max = 20) int level) {
        FairQueue<Runner> root = createRoot();
        Runner longer = new Runner(root.getChild(new FairQueue.Priority(level + 3)));
        Runner shorter = new Runner(root.getChild(new FairQueue.Priority(level)));
        runSlices(root);
        assertThat((double) shorter.sliceCount / longer.sliceCount).isCloseTo(8, within(0.1));
    }

    @Test
    void aLateUserGetsNoCreditForTheTimeBeforeItsArrival() {
        FairQueue<Runner> root = createRoot();
        Runner early = new Runner(root.getChild("early"));
        runSlices(root);
        Runner late = new Runner(root.getChild("late"));
        runSlices(root);
        assertThat(late.sliceCount).isCloseTo(early.sliceCount - SLICE_COUNT, within(2));
    }

    @Test
    void aLateChildPrecedesItsSiblingsForTheCreditOfTheirParent() {
        FairQueue<Runner> root = createRoot();
        root.setMaxCredit(500_000_000);
        Runner early = new Runner(root.getChild("early"));
        runSlices(root);
        Runner late = new Runner(root.getChild("late"));

        runSlices(root);

        assertThat(late.sliceCount).isCloseTo(early.sliceCount - SLICE_COUNT + 500, within(2));
    }

    @Test
    void onlyABacklogThatNeverDrainsIsSaturation() {
        long stepNanos = 10_000_000;
        BacklogMeter meter = new BacklogMeter(0);
        for (int step = 1; step <= 2_000; step++) {
            meter.recordState(step % 100 < 70, step * stepNanos);
            assertThat(meter.isSaturated()).isFalse();
        }
        meter.recordState(true, 2_500 * stepNanos);
        assertThat(meter.isSaturated()).isTrue();
        meter.recordState(false, 2_550 * stepNanos);
        assertThat(meter.isSaturated()).isFalse();
    }

    private static FairQueue<Runner> createRoot() {
        return new FairQueue<>(Comparator.comparingInt(runner -> runner.sliceCount));
    }

    private static void runSlices(FairQueue<Runner> root) {
        for (int slice = 0; slice < SLICE_COUNT; slice++) {
            Runner runner = root.remove();
            runner.sliceCount++;
            runner.leaf.chargeTime(1_000_000);
            runner.leaf.add(runner);
        }
    }
}
