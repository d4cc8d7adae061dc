package dev.zaffre.execution.spill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.SpillChannel;
import dev.zaffre.testing.Fuzzer;
import dev.zaffre.testing.OperatorHarness;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

final class SpillFileTest {
    private static final List<Type> TYPES = List.of(Type.BIGINT, Type.VARCHAR);

    @TempDir
    private Path directory;

    private OperatorHarness harness;
    private SpillFile file;
    private SpillChannel spillChannel;

    @BeforeEach
    void createFile() {
        harness = new OperatorHarness(4096, SpillHarness.MEMORY_LIMIT, directory);
        OperatorContext context = new OperatorContext(harness.getFragment());
        file = new SpillFile(TYPES, context);
        spillChannel = context.getSpillChannel();
    }

    @AfterEach
    void closeFile() {
        spillChannel.close();
        harness.close();
    }

    @Test
    void interleavedRunsKeepTheirOwnRowsInOrder() {
        SpillRun first = new SpillRun();
        SpillRun second = new SpillRun();
        writeRows(0, 4000, first);
        writeRows(9000, 9001, second);
        writeRows(4000, 7000, first);

        assertThat(readRows(first)).isEqualTo(createRows(0, 7000));
        assertThat(readRows(second)).isEqualTo(createRows(9000, 9001));
    }

    @Test
    @Tag(Fuzzer.TAG)
    void modifiedFileIsDataCorrupt() throws Exception {
        SpillRun run = new SpillRun();
        for (int row = 0; row < 30; row += 10) {
            writeRows(row, row + 10, run);
        }
        FileChannel channel = spillChannel.openChannel();
        ByteBuffer content = ByteBuffer.allocate((int) channel.size());
        channel.read(content, 0);

        Predicate<Exception> namesTheFile = failure -> failure.getMessage().contains("spill file");
        new Fuzzer("spill runs", 500, Fuzzer.hasCode(ErrorCode.DATA_CORRUPT).and(namesTheFile))
                .assertDetectsChanges(content.array(), bytes -> {
                    channel.truncate(0).write(ByteBuffer.wrap(bytes), 0);
                    return readRows(run);
                });
    }

    @Test
    void intactFrameAtAnotherPositionIsDataCorrupt() throws IOException {
        SpillRun run = new SpillRun();
        writeRows(2, 3, run);
        FileChannel channel = spillChannel.openChannel();
        ByteBuffer firstFrame = ByteBuffer.allocate((int) channel.size());
        channel.read(firstFrame, 0);
        writeRows(3, 4, run);
        channel.write(firstFrame.flip(), firstFrame.capacity());

        assertThatThrownBy(() -> readRows(run)).hasMessageContaining("checksum is");
    }

    @Test
    void truncatedFileIsDataCorrupt() throws IOException {
        SpillRun run = new SpillRun();
        writeRows(0, 100, run);
        spillChannel.openChannel().truncate(spillChannel.openChannel().size() / 2);

        assertThatThrownBy(() -> readRows(run)).hasMessageContaining("the file ends at offset");
    }

    @Test
    void failedWriteNamesTheDirectoryAndTheCause() throws IOException {
        spillChannel.openChannel().close();

        assertThatThrownBy(() -> writeRows(0, 100, new SpillRun()))
                .isInstanceOf(ZaffreException.class)
                .hasMessageContainingAll("cannot spill to " + directory, "ClosedChannelException");
    }

    @Test
    @Timeout(30)
    void closeDeletesTheFile() throws IOException {
        writeRows(0, 100, new SpillRun());
        FileChannel channel = spillChannel.openChannel();

        spillChannel.close();

        while (channel.isOpen()) {
            Thread.yield();
        }
        assertThat(directory).isEmptyDirectory();
    }

    private static List<List<Object>> createRows(long start, long end) {
        return LongStream.range(start, end)
                .mapToObj(value -> List.<Object>of(value, "row " + value))
                .toList();
    }

    private void writeRows(long start, long end, SpillRun run) {
        file.write(harness.createBatch(TYPES, createRows(start, end)), run);
        while (!file.flush()) {
            SpillHarness.await(file.getBlocker());
        }
    }

    private List<List<Object>> readRows(SpillRun run) {
        List<List<Object>> rows = new ArrayList<>();
        SpillReader reader = file.createReader(run);
        try {
            while (!reader.isFinished()) {
                SpillHarness.await(reader.getBlocker());
                Batch batch = reader.getOutput();
                for (int row = 0; batch != null && row < batch.rowCount(); row++) {
                    rows.add(JavaValues.getRow(batch, row));
                }
            }
        } finally {
            reader.close();
        }
        return rows;
    }
}
