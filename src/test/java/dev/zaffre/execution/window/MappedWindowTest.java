package dev.zaffre.execution.window;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.spill.SpillHarness;
import dev.zaffre.memory.Buffer;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.SortKey;
import dev.zaffre.plan.WindowCall;
import dev.zaffre.plan.WindowFrame;
import dev.zaffre.testing.MappedFiles;
import dev.zaffre.testing.OperatorHarness;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A change of a file's mapping has the effect of a reclaimed page that the disk reads back wrong. */
class MappedWindowTest {
    private static final int BATCH_SIZE = 4096;
    private static final int ROW_COUNT = 9 * BATCH_SIZE;
    private static final List<Type> TYPES = List.of(Type.DOUBLE, Type.VARCHAR);
    private static final List<List<Object>> ROWS = IntStream.range(0, ROW_COUNT)
            .mapToObj(row -> List.<Object>of(row + 0.5, "the text of row " + (100_000 + row)))
            .toList();

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"SUM, 0", "EXACT_SUM, 0", "MIN, 1", "NTH_VALUE, 1", "COUNT, 1"})
    void damageOfAnyFileGivesNoWrongRow(WindowCall.Function function, int argumentIndex) {
        Type type = switch (function) {
            case EXACT_SUM -> Type.VARBINARY;
            case COUNT -> Type.BIGINT;
            default -> TYPES.get(argumentIndex);
        };
        ColumnReference key = new ColumnReference(0, Type.DOUBLE);
        WindowFrame frame = new WindowFrame(
                new WindowFrame.Bound(WindowFrame.Kind.VALUE, 0, key, key), WindowFrame.PARTITION.end());
        PlanNode.Window node = new PlanNode.Window(
                new PlanNode.RemoteSource(List.of(0), TYPES),
                List.of(),
                SortKey.listAscending(List.of(0)),
                function == WindowCall.Function.COUNT ? List.of(0, 1) : List.of(),
                List.of(new WindowCall(
                        function, new ColumnReference(argumentIndex, TYPES.get(argumentIndex)), frame, 0, type)));
        long expectedHash = hashOutput(node, new OperatorHarness(BATCH_SIZE), _ -> {});
        List<Long> addresses = new ArrayList<>();
        assertThat(hashOutput(node, SpillHarness.createStarvedHarness(BATCH_SIZE, directory), addresses::addAll))
                .isEqualTo(expectedHash);
        int failureCount = 0;
        for (int fileIndex : IntStream.range(0, addresses.size()).toArray()) {
            try {
                long hash = hashOutput(
                        node,
                        SpillHarness.createStarvedHarness(BATCH_SIZE, directory),
                        files -> new Buffer(files.get(fileIndex) + (200 << 10), 4096).fill((byte) 0));
                assertThat(hash).isEqualTo(expectedHash);
            } catch (ZaffreException e) {
                assertThat(e.getCode()).isEqualTo(ErrorCode.DATA_CORRUPT);
                failureCount++;
            }
        }
        assertThat(failureCount).isPositive();
    }

    @Test
    @ExpectedToFail("A read and the verifications before and after it are separate accesses to the page")
    void aPageThatIsWrongOnlyDuringItsReadIsDetected() {
        try (OperatorHarness harness = SpillHarness.createStarvedHarness(BATCH_SIZE, directory);
                SpillableMemory memory = new SpillableMemory(new OperatorContext(harness.getFragment()))) {
            Buffer file = memory.allocate(16L * SpillableMemory.MIN_FILE_SIZE);
            assertThat(memory.hasFiles()).isTrue();
            memory.beginRead(file.address(), Long.BYTES);
            file.setLong(0, 1);
            long value = file.getLong(0);
            file.setLong(0, 0);

            assertThatThrownBy(memory::endReads, "the value %d was read instead of 0", value)
                    .hasFieldOrPropertyWithValue("code", ErrorCode.DATA_CORRUPT);
        }
    }

    /** Closes {@code harness}. {@code damageFiles} gets the addresses of the files after the first output. */
    private long hashOutput(PlanNode.Window node, OperatorHarness harness, Consumer<List<Long>> damageFiles) {
        WindowOperator operator = new WindowOperator(node, new OperatorContext(harness.getFragment()));
        try (harness) {
            Batch input = harness.createBatch(TYPES, ROWS);
            for (int row = 0; row < ROW_COUNT; row += BATCH_SIZE) {
                operator.addInput(input.slice(row, BATCH_SIZE));
                SpillHarness.await(operator.getBlocker());
            }
            operator.finishInput();
            long hash = 0;
            long[] hashes = new long[BATCH_SIZE];
            for (int batchIndex = 0; !operator.isFinished(); batchIndex++) {
                Batch output = operator.getOutput();
                if (batchIndex == 0) {
                    damageFiles.accept(MappedFiles.listAddresses(directory));
                }
                Hashing.hashRows(
                        output, IntStream.range(0, output.columns().size()).toArray(), 0, hashes);
                hash = Arrays.stream(hashes, 0, output.rowCount()).reduce(hash, Hashing::combine);
            }
            return hash;
        } finally {
            operator.close();
        }
    }
}
