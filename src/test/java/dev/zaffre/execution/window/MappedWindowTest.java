package dev.zaffre.execution.window;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.MoreCollectors;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.execution.spill.SpillHarness;
import dev.zaffre.memory.Buffer;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.SortKey;
import dev.zaffre.plan.WindowCall;
import dev.zaffre.plan.WindowFrame;
import dev.zaffre.testing.MappedFiles;
import dev.zaffre.testing.OperatorHarness;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A change of a file's mapping has the effect of a reclaimed page that the disk reads back wrong. */
class MappedWindowTest {
    private static final int BATCH_SIZE = 4096;
    private static final int ROW_COUNT = 9 * BATCH_SIZE;
    private static final int BLOCK_ROW_COUNT = MappedBuffer.BLOCK_SIZE / Double.BYTES;
    private static final int BLOCK_START_ROW = 2 * BLOCK_ROW_COUNT;
    private static final int SMALL_BATCH_SIZE = BLOCK_ROW_COUNT / 4;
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

    @ParameterizedTest
    @CsvSource({"SUM", "MIN", "LAST_VALUE"})
    void pageThatIsWrongOnlyDuringItsReadIsDetected(WindowCall.Function function) {
        assertThatThrownBy(() -> evaluateWithTransientDamage(function, BLOCK_START_ROW + 1, Long.MIN_VALUE))
                .hasFieldOrPropertyWithValue("code", ErrorCode.DATA_CORRUPT);
    }

    @ParameterizedTest
    @CsvSource({"SUM", "MIN", "LAST_VALUE"})
    void pageThatIsWrongOnlyAfterItsVerificationGivesNoWrongRow(WindowCall.Function function) {
        // The previous batch has verified the block of this row.
        int row = BLOCK_START_ROW + SMALL_BATCH_SIZE + 1;

        assertThat(evaluateWithTransientDamage(function, row, Long.MIN_VALUE))
                .isEqualTo(evaluateWithTransientDamage(function, row, 0));
    }

    @ParameterizedTest
    @CsvSource({
        "SUM, 1",
        "POWER_SUMS, 1",
        "EXACT_SUM, 1",
        "MIN, 1",
        "SUM, 2",
        "MAX, 2",
        "MIN, 3",
        "MAX, 3",
        "LAST_NON_NULL, 3",
        "LAST_VALUE, 3",
        "CONCATENATE, 4"
    })
    void filesGiveTheRowsOfMemory(WindowCall.Function function, int argumentIndex) {
        List<Type> types = List.of(Type.VARCHAR, Type.DOUBLE, Type.decimal(38, 0), Type.VARCHAR, Type.VARCHAR);
        Random random = new Random(1);
        List<List<Object>> rows = IntStream.range(0, ROW_COUNT)
                .mapToObj(row -> Arrays.<Object>asList(
                        "p".repeat(300) + row / 17_000,
                        row % 7 == 0 ? null : random.nextDouble(),
                        row % 5 == 0
                                ? null
                                : BigDecimal.valueOf(random.nextLong()).movePointRight(5),
                        row % 3 == 0 ? null : "s".repeat(random.nextInt(250, 260)) + random.nextInt(100),
                        row % 3 == 0 ? null : "the text of row " + row))
                .toList();
        Type type = switch (function) {
            case EXACT_SUM, POWER_SUMS -> Type.VARBINARY;
            default -> types.get(argumentIndex);
        };
        WindowFrame frame = new WindowFrame(
                new WindowFrame.Bound(WindowFrame.Kind.ROW, -9000, null, null),
                new WindowFrame.Bound(WindowFrame.Kind.ROW, 3, null, null));
        PlanNode.Window node = new PlanNode.Window(
                new PlanNode.RemoteSource(List.of(0), types),
                List.of(0),
                List.of(),
                List.of(argumentIndex),
                List.of(new WindowCall(
                        function, new ColumnReference(argumentIndex, types.get(argumentIndex)), frame, 0, type)));
        OperatorFactory[] factories = {
            OperatorHarness.createSource(types, rows), context -> new WindowOperator(node, context)
        };
        try (OperatorHarness starved = SpillHarness.createStarvedHarness(1000, directory);
                OperatorHarness unlimited = new OperatorHarness(1000)) {
            assertThat(hashRows(starved.run(factories))).isEqualTo(hashRows(unlimited.run(factories)));
        }
    }

    private static int hashRows(List<List<Object>> rows) {
        return Arrays.deepHashCode(rows.stream().map(List::toArray).toArray());
    }

    /** Returns the output batch of {@code damagedRow}. Only during that batch, its argument in the file is XORed with {@code mask}. */
    private long[] evaluateWithTransientDamage(WindowCall.Function function, int damagedRow, long mask) {
        WindowFrame frame = new WindowFrame(
                new WindowFrame.Bound(WindowFrame.Kind.ROW, -3, null, null),
                new WindowFrame.Bound(WindowFrame.Kind.ROW, 0, null, null));
        PlanNode.Window node = new PlanNode.Window(
                new PlanNode.RemoteSource(List.of(0), TYPES),
                List.of(),
                List.of(),
                List.of(0),
                List.of(new WindowCall(function, new ColumnReference(0, Type.DOUBLE), frame, 0, Type.DOUBLE)));
        OperatorHarness harness = SpillHarness.createStarvedHarness(SMALL_BATCH_SIZE, directory);
        WindowOperator operator = new WindowOperator(node, new OperatorContext(harness.getFragment()));
        try (harness) {
            addRows(operator, harness);
            Buffer arguments = MappedFiles.listAddresses(directory).stream()
                    .map(address -> new Buffer(address, SpillableMemory.MIN_FILE_SIZE))
                    .filter(file -> file.getLong(0) == Double.doubleToLongBits(0.5))
                    .collect(MoreCollectors.onlyElement());
            for (int batchIndex = 0; batchIndex < damagedRow / SMALL_BATCH_SIZE; batchIndex++) {
                assertThat(operator.getOutput().rowCount()).isEqualTo(SMALL_BATCH_SIZE);
            }
            long original = arguments.getLong(damagedRow);
            arguments.setLong(damagedRow, original ^ mask);
            Batch output = operator.getOutput();
            arguments.setLong(damagedRow, original);
            return output.columns().stream()
                    .flatMapToLong(
                            column -> IntStream.range(0, SMALL_BATCH_SIZE).mapToLong(column.values()::getLong))
                    .toArray();
        } finally {
            operator.close();
        }
    }

    private static void addRows(WindowOperator operator, OperatorHarness harness) {
        Batch input = harness.createBatch(TYPES, ROWS);
        for (int row = 0; row < ROW_COUNT; row += BATCH_SIZE) {
            operator.addInput(input.slice(row, BATCH_SIZE));
            SpillHarness.await(operator.getBlocker());
        }
        operator.finishInput();
    }

    /** Closes {@code harness}. {@code damageFiles} gets the addresses of the files after the first output. */
    private long hashOutput(PlanNode.Window node, OperatorHarness harness, Consumer<List<Long>> damageFiles) {
        WindowOperator operator = new WindowOperator(node, new OperatorContext(harness.getFragment()));
        try (harness) {
            addRows(operator, harness);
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
