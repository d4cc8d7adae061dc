package dev.zaffre.transport.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RecordCacheTest {
    private static final String PREFIX = "a name of more than sixteen bytes ";

    record Table(String name) {}

    /** It has the same encoding as a table. */
    record View(String name) {}

    record Plan(Table table, View view, List<Table> otherTables, long literal) {}

    private final RecordCache cache = new RecordCache();

    @Test
    void plansThatDifferInALiteralShareTheirOtherRecords() {
        List<Plan> plans = LongStream.range(0, 4)
                .mapToObj(literal -> copyPlan(new Plan(new Table(PREFIX), new View("v"), List.of(), literal)))
                .toList();

        assertThat(plans).extracting(Plan::literal).containsExactly(0L, 1L, 2L, 3L);
        assertThat(plans.get(3).table()).isSameAs(plans.get(2).table());
    }

    @Test
    void recordsOfTheSameSlotOrBytesAreNotConfused() {
        Random random = new Random(1);
        for (int index = 0; index < 50_000; index++) {
            String name = PREFIX + random.nextInt(5_000);
            Plan plan = new Plan(
                    new Table(name), new View(name), List.of(new Table(PREFIX + random.nextInt(3))), random.nextInt(2));

            assertThat(copyPlan(plan)).isEqualTo(plan);
        }
    }

    private Plan copyPlan(Plan plan) {
        return RecordCodec.decodeValue(RecordCodec.encodeValue(plan), Plan.class, cache);
    }
}
