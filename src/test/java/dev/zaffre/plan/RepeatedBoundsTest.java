package dev.zaffre.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.transport.codec.RecordCodec;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RepeatedBoundsTest {
    private static final RangeBounds FIRST = createBounds(1);
    private static final RangeBounds SECOND = createBounds(2);

    private record Message(List<Fragment> fragments) {}

    @Test
    void encodesTheBoundsOfManyReadersOnce() {
        List<Fragment> readers = IntStream.range(0, 300)
                .mapToObj(_ -> createFragment(FIRST, SECOND))
                .toList();

        assertThat(encodeFragments(readers).length)
                .isLessThan(FIRST.compressedTexts().length + SECOND.compressedTexts().length + 300 * 200);
    }

    @Test
    void restoresTheBoundsOfEachStep() {
        List<Fragment> fragments = List.of(
                createFragment(FIRST, SECOND),
                createFragment(FIRST, SECOND),
                createFragment(),
                createFragment(FIRST),
                createFragment(SECOND, SECOND),
                createFragment(SECOND, FIRST),
                createFragment(FIRST, FIRST));

        List<Fragment> decoded =
                RepeatedBounds.restoreBounds(RecordCodec.decodeValue(encodeFragments(fragments), Message.class)
                        .fragments());

        assertThat(decoded).usingRecursiveComparison().isEqualTo(fragments);
    }

    private static byte[] encodeFragments(List<Fragment> fragments) {
        return RecordCodec.encodeValue(new Message(RepeatedBounds.omitBounds(fragments)));
    }

    private static Fragment createFragment(RangeBounds... boundsOfSteps) {
        PlanNode chain = new PlanNode.RemoteSource(List.of(0), List.of(Type.BIGINT));
        for (RangeBounds bounds : boundsOfSteps) {
            chain = new PlanNode.Limit(
                    new PlanNode.AssignRange(chain, SortKey.listAscending(List.of(0)), bounds), 0, 10);
        }
        return new Fragment(0, chain, Fragment.Placement.SINGLE, new Output.Gather(null), 1, null);
    }

    private static RangeBounds createBounds(long seed) {
        Random random = new Random(seed);
        return RangeBounds.compress(Stream.generate(() -> List.of(Literal.of(Type.BIGINT, random.nextLong())))
                .limit(2_000)
                .toList());
    }
}
