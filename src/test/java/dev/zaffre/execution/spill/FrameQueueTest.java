package dev.zaffre.execution.spill;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.BatchEncoder;
import dev.zaffre.columnar.Type;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.testing.OperatorHarness;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

final class FrameQueueTest {
    @Property(tries = 10, seed = "1")
    void framesKeepTheirOrderAndContentAcrossSpills(@ForAll Random random) {
        try (OperatorHarness harness = new OperatorHarness(16)) {
            OperatorContext context = new OperatorContext(harness.getFragment());
            BatchEncoder encoder = new BatchEncoder(harness.getFragment().memory());
            ArrayDeque<byte[]> expectedFrames = new ArrayDeque<>();
            try (SpillChannel _ = context.getSpillChannel();
                    FrameQueue queue = new FrameQueue(context)) {
                for (int step = 0; step < 200; step++) {
                    int action = random.nextInt(8);
                    if (action < 4 || expectedFrames.isEmpty()) {
                        Buffer frame = encoder.encode(
                                harness.createBatch(List.of(Type.VARCHAR), List.of(List.of("row".repeat(step)))));
                        queue.add(frame);
                        expectedFrames.add(copyBytes(frame));
                    } else if (action == 4) {
                        long maxResidentBytes = random.nextBoolean() ? 0 : random.nextInt(2_000);
                        while (queue.spillFrames(maxResidentBytes)) {
                            SpillHarness.await(queue.getBlocker());
                        }
                        assertThat(context.getMemory().getUsedBytes()).isLessThanOrEqualTo(4 * maxResidentBytes);
                    } else {
                        while (queue.loadFirst() != null) {
                            SpillHarness.await(queue.getBlocker());
                        }
                        byte[] frame = queue.removeFirst(FrameQueueTest::copyBytes);
                        assertThat(frame).isEqualTo(expectedFrames.remove());
                    }
                }
            }
        }
    }

    private static byte[] copyBytes(Buffer frame) {
        return NativeMemory.toArray(frame.address(), (int) frame.size());
    }
}
