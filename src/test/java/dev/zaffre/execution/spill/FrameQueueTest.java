package dev.zaffre.execution.spill;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.BatchEncoder;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ScratchDirectories;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.SpillChannel;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.testing.OperatorHarness;
import dev.zaffre.testing.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

    /** A regular file in place of the directory has free space, but no file can be created in it. */
    @Test
    void framesStayInMemoryIfTheirWriteFails(@TempDir Path directory) throws IOException {
        assertThat(spillAndReadFrame(Files.createFile(directory.resolve("spill"))))
                .isPositive();
    }

    @Test
    void aFailedWriteIsRetried(@TempDir Path directory) throws IOException {
        Path spillDirectory = Files.createFile(directory.resolve("spill"));
        try (OperatorHarness harness = new OperatorHarness(16, 1 << 20, spillDirectory)) {
            OperatorContext context = new OperatorContext(harness.getFragment());
            Buffer frame = encodeFrame(harness);
            try (SpillChannel _ = context.getSpillChannel();
                    FrameQueue queue = new FrameQueue(context)) {
                queue.add(frame);
                Polling.waitUntil("the write has failed", () -> !queue.spillFrames(0));

                Files.delete(spillDirectory);

                Polling.waitUntil("the frame is on disk", () -> !queue.spillFrames(0) && queue.getResidentBytes() == 0);
                assertFirstFrame(queue, frame);
            }
        }
    }

    @Test
    void deletedSpillDirectoryIsCreatedAgain(@TempDir Path directory) {
        assertThat(spillAndReadFrame(directory.resolve("spill"))).isZero();
    }

    @Test
    void framesStayReadableIfTheDiskStallsDuringTheirWrite(@TempDir Path directory) {
        try (OperatorHarness harness = new OperatorHarness(16, 1 << 20, directory)) {
            OperatorContext context = new OperatorContext(harness.getFragment());
            Buffer frame = encodeFrame(harness);
            try (SpillChannel channel = context.getSpillChannel();
                    FrameQueue queue = new FrameQueue(context)) {
                // The write blocks on this monitor before it creates the file.
                synchronized (channel) {
                    queue.add(frame);
                    assertThat(queue.spillFrames(0)).isTrue();
                    ScratchDirectories.addStallCondition(directory, () -> true);

                    assertFirstFrame(queue, frame);
                    assertThat(channel.hasRoomFor(1)).isFalse();
                }
            }
            Polling.waitUntil("the file is deleted", () -> isClosed(context.getSpillChannel()));
        } finally {
            ScratchDirectories.removeStallCondition(directory);
        }
    }

    private static boolean isClosed(SpillChannel channel) {
        try {
            return !channel.openChannel().isOpen();
        } catch (IOException _) {
            return true;
        }
    }

    /** Returns the memory in use after the spill. */
    private static long spillAndReadFrame(Path spillDirectory) {
        try (OperatorHarness harness = new OperatorHarness(16, 1 << 20, spillDirectory)) {
            OperatorContext context = new OperatorContext(harness.getFragment());
            Buffer frame = encodeFrame(harness);
            try (SpillChannel _ = context.getSpillChannel();
                    FrameQueue queue = new FrameQueue(context)) {
                queue.add(frame);
                Polling.waitUntil("the spill has ended", () -> !queue.spillFrames(0));
                long usedBytes = context.getMemory().getUsedBytes();
                assertFirstFrame(queue, frame);
                return usedBytes;
            }
        }
    }

    private static Buffer encodeFrame(OperatorHarness harness) {
        return new BatchEncoder(harness.getFragment().memory())
                .encode(harness.createBatch(List.of(Type.VARCHAR), List.of(List.of("row"))));
    }

    private static void assertFirstFrame(FrameQueue queue, Buffer expected) {
        Polling.waitUntil("the frame is loaded", () -> queue.loadFirst() == null);
        byte[] actual = queue.removeFirst(FrameQueueTest::copyBytes);
        assertThat(actual).isEqualTo(copyBytes(expected));
    }

    private static byte[] copyBytes(Buffer frame) {
        return NativeMemory.toArray(frame.address(), (int) frame.size());
    }
}
