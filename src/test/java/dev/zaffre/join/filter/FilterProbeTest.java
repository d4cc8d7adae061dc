package dev.zaffre.join.filter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Type;
import dev.zaffre.execution.RowFilter;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.testing.OperatorHarness;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FilterProbeTest {
    private static final List<Type> KEY_TYPES = List.of(Type.BIGINT);

    @AutoClose
    private final OperatorHarness harness = new OperatorHarness(4096);

    @ParameterizedTest
    @CsvSource({"-9223372036854775808, 100000", "-50000, 100000", "9223372036854675807, 100000", "0, 4000000000000"})
    void filterPassesEveryKeyAndFewOthers(long firstKey, long rangeSize) {
        long[] keys = new Random(1)
                .longs(1000, firstKey, firstKey + rangeSize)
                .sorted()
                .toArray();
        RowFilter probe = openFilter(buildFilter(keys, 1 << 20));
        long[] others = LongStream.concat(
                        LongStream.of(Long.MAX_VALUE, Long.MIN_VALUE, firstKey - 1, firstKey + rangeSize),
                        LongStream.of(keys).map(key -> key + 1))
                .filter(key -> Arrays.binarySearch(keys, key) < 0)
                .toArray();

        assertThat(countPassingKeys(probe, keys)).isEqualTo(keys.length);
        assertThat(countPassingKeys(probe, others)).isLessThan(rangeSize == 100_000 ? 1 : 20);
        for (int index = 1; index < keys.length; index++) {
            assertThat(probe.removesRange(keys[index], keys[index], 1)).isFalse();
            assertThat(probe.removesRange(Long.MIN_VALUE, keys[index], 1)).isFalse();
            assertThat(probe.removesRange(keys[index], Long.MAX_VALUE, 1)).isFalse();
            if (rangeSize == 100_000 && keys[index] - keys[index - 1] > 1) {
                assertThat(probe.removesRange(keys[index - 1] + 1, keys[index] - 1, 1))
                        .isTrue();
            }
        }
    }

    @Test
    void filterWithTooManyKeysTestsNothing() {
        RowFilter probe = openFilter(buildFilter(new Random(1).longs(1000).toArray(), 10));

        assertThat(probe.shouldTestBatch()).isFalse();
        assertThat(probe.removesRange(0, 0, 1)).isFalse();
    }

    /** Workers of different releases exchange these bytes. */
    @Test
    void formatIsThatOfClusterVersion12() {
        assertThat(formatPages(buildFilter(new long[] {3, 70}, 100)))
                .isEqualTo(
                        "010000000000000008000000000000000000000000000000 0100000000000000030000000000000003000000000000000000000000000000");
        assertThat(formatPages(buildFilter(new long[] {3, 1L << 40}, 100)))
                .isEqualTo(
                        "401000c0a02100000000000000000000 0200000000000000000000000000000002000000000000000000000000000000");
    }

    private static String formatPages(List<List<Object>> rows) {
        return HexFormat.of().formatHex((byte[]) rows.getFirst().getLast()) + " "
                + HexFormat.of().formatHex((byte[]) rows.getLast().getLast());
    }

    private List<List<Object>> buildFilter(long[] keys, int maxWordCount) {
        PlanNode.BuildRuntimeFilter node = new PlanNode.BuildRuntimeFilter(
                new PlanNode.Values(KEY_TYPES, List.of()),
                maxWordCount,
                /* isPartitioned= */ false,
                /* isDroppable= */ false);
        return harness.run(
                OperatorHarness.createSource(KEY_TYPES, toRows(keys)),
                context -> new FilterBuildOperator(node, context));
    }

    /** The filter has at most one page. */
    private RowFilter openFilter(List<List<Object>> rows) {
        return new FilterProbe(
                FilterHeader.decodeHeader(copyPage(rows.getLast())), copyPage(rows.getFirst()), new AtomicLong());
    }

    private Buffer copyPage(List<Object> row) {
        byte[] bytes = (byte[]) row.getLast();
        Buffer page = harness.getFragment().memory().allocate(bytes.length);
        NativeMemory.copyFromArray(bytes, 0, page.address(), bytes.length);
        return page;
    }

    private int countPassingKeys(RowFilter probe, long[] keys) {
        return probe.selectRows(harness.createBatch(KEY_TYPES, toRows(keys)));
    }

    private static List<List<Long>> toRows(long[] keys) {
        return LongStream.of(keys).mapToObj(List::of).toList();
    }
}
