package dev.zaffre.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.zaffre.common.FileChannels;
import dev.zaffre.storage.segment.SegmentLayout;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScrubberTest {
    private static final int BYTES_PER_SECOND = 1 << 20;

    @TempDir
    Path root;

    private final AtomicLong clockNanos = new AtomicLong();
    private FileStore files;
    private Runnable sleepListener = () -> {};
    private Scrubber scrubber;

    @BeforeEach
    void createScrubber() throws IOException {
        files = new FileStore(new StorageDirectory(root), _ -> {}, () -> {});
        scrubber = new Scrubber(files, BYTES_PER_SECOND, clockNanos::get, nanos -> {
            clockNanos.addAndGet(nanos);
            sleepListener.run();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4097, 256 << 10, (1 << 20) + 77})
    void passWithdrawsOnlyTheCopyWhoseLastByteIsDamaged(int size) throws IOException {
        LocalFile intact = writeFile("intact", size);
        LocalFile damaged = writeFile("damaged", size);
        damageLastByte(damaged);

        scrubber.runPass(() -> true);

        assertThat(files.listDamagedFileIds()).containsExactly(damaged.getId());
        assertThat(files.getHeldFileIds()).containsExactly(intact.getId());
    }

    @Test
    void passWritesADamagedIndexAgain() throws IOException {
        LocalFile file = writeFile("file", 100);
        StorageDirectory directory = new StorageDirectory(root);
        Files.writeString(directory.resolve(StorageDirectory.getIndexName(file.getId())), "damaged content");

        scrubber.runPass(() -> true);

        assertThat(directory.readIndex(file.getId())).isNotNull();
    }

    @Test
    void passIsPacedOnlyWhileTheWorkerServes() throws IOException {
        var _ = writeFile("a", 2 * BYTES_PER_SECOND);

        scrubber.runPass(() -> false);
        assertThat(getElapsedSeconds()).isZero();
        scrubber.runPass(() -> true);
        assertThat(getElapsedSeconds()).isCloseTo(2, within(0.01));
    }

    @Test
    void passYieldsToContinuousScansButCompletes() throws IOException {
        LocalFile damaged = writeFile("a", 2 * BYTES_PER_SECOND);
        damageLastByte(damaged);
        scrubber.recordScan();
        sleepListener = scrubber::recordScan;

        scrubber.runPass(() -> true);

        assertThat(getElapsedSeconds()).isCloseTo(2 * Scrubber.BUSY_RATE_DIVISOR, within(0.01));
        assertThat(files.listDamagedFileIds()).containsExactly(damaged.getId());
    }

    @Test
    void passReturnsToTheIdleRateAfterTheLastScan() throws IOException {
        var _ = writeFile("a", 2 * BYTES_PER_SECOND);
        scrubber.recordScan();

        scrubber.runPass(() -> true);

        assertThat(getElapsedSeconds()).isBetween((double) Scrubber.IDLE_DELAY.toSeconds(), 34.0);
    }

    @Test
    void laterPassFindsDamageThatFollowedTheFirst() throws IOException {
        LocalFile file = writeFile("a", 100);
        scrubber.runPass(() -> false);
        damageLastByte(file);
        sleepListener = () -> {
            if (clockNanos.get() > 2 * Scrubber.PASS_INTERVAL.toNanos()) {
                Thread.currentThread().interrupt();
            }
        };

        scrubber.repeatPasses();

        assertThat(Thread.interrupted()).isTrue();
        assertThat(files.listDamagedFileIds()).containsExactly(file.getId());
    }

    @Test
    void passLeavesThePageCacheUnchanged() throws IOException {
        assumeFalse(Files.getFileStore(root).type().equals("tmpfs"), "A file of tmpfs is always in the page cache");
        LocalFile file = writeFile("a", 1 << 20);
        try (Arena arena = Arena.ofConfined()) {
            // A direct write leaves no page of the file in the cache.
            MemorySegment content = arena.allocate(1 << 20, 1 << 16)
                    .copyFrom(MemorySegment.ofArray(Files.readAllBytes(file.getPath())));
            Files.delete(file.getPath());
            try (FileChannel channel = FileChannel.open(
                    file.getPath(), StandardOpenOption.CREATE, StandardOpenOption.WRITE, FileChannels.DIRECT)) {
                FileChannels.writeFully(channel, content.asByteBuffer());
            }

            scrubber.runPass(() -> false);

            try (FileChannel channel = FileChannel.open(file.getPath())) {
                MemorySegment mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, 1 << 20, arena);
                assertThat(mapping.asSlice(1 << 19, 1).isLoaded()).isFalse();
            }
        }
        assertThat(files.getHeldFileIds()).containsExactly(file.getId());
    }

    private double getElapsedSeconds() {
        return (double) clockNanos.get() / 1e9;
    }

    private LocalFile writeFile(String name, int size) throws IOException {
        byte[] content = new byte[size];
        new Random(size).nextBytes(content);
        DataFile file = DataFile.compute(name, MemorySegment.ofArray(content));
        files.writeCopy(
                new FileIndex(file, null, new SegmentLayout(List.of(), List.of()), List.of()),
                channel -> FileChannels.writeFully(channel, ByteBuffer.wrap(content)));
        return files.getFile(file.id());
    }

    private static void damageLastByte(LocalFile file) throws IOException {
        byte[] content = Files.readAllBytes(file.getPath());
        content[content.length - 1] ^= 1;
        Files.write(file.getPath(), content);
    }
}
