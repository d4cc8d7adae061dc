package dev.zaffre.transport.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.testing.Fuzzer;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
    sealed interface Tree {}

    record Leaf(String text, Integer count) implements Tree {}

    record Branch(List<Tree> children) implements Tree {}

    record Box<T>(T content) {}

    record Sample(
            Tree tree,
            List<Long> longs,
            List<Double> doubles,
            Map<Integer, Set<ErrorCode>> codes,
            Box<Tree> box,
            byte[] bytes,
            long[] embeddedArray,
            BigDecimal embeddedDecimal,
            boolean flag) {}

    record LaterLeaf(
            String text,
            Integer count,
            boolean flag,
            List<Long> values,
            String name,
            @Ignorable long hint) {}

    record Leaves(List<Leaf> leaves, String lastField) {}

    record LaterLeaves(List<LaterLeaf> leaves, String lastField) {}

    record Message(Sample sample, byte[] lastField) {}

    private static final Sample SAMPLE = new Sample(
            new Branch(Arrays.asList(new Leaf("naïve 😀", Integer.MIN_VALUE), null, new Branch(List.of()))),
            List.of(0L, -1L, 63L, 64L, -64L, -65L, Long.MIN_VALUE, Long.MAX_VALUE),
            List.of(-0.0, 0.1, Double.NaN, Double.NEGATIVE_INFINITY),
            Map.of(-7, Set.of(ErrorCode.BUSY, ErrorCode.INVALID_SQL), 7, Set.of()),
            new Box<>(new Leaf(null, null)),
            new byte[200],
            new long[] {1, -2},
            new BigDecimal("-12.50"),
            true);

    @Test
    void decodesWhatItEncoded() {
        assertThat(RecordCodec.decodeValue(RecordCodec.encodeValue(SAMPLE), Sample.class))
                .usingRecursiveComparison()
                .withComparatorForType(Double::compare, Double.class)
                .isEqualTo(SAMPLE);
    }

    @Test
    void refusesEveryTruncation() {
        WireOutput output = new WireOutput();
        RecordCodec.writeValue(output, new Message(SAMPLE, new byte[200]));
        byte[] bytes = output.toByteArray();
        for (int length = 0; length < bytes.length; length++) {
            WireInput input = new WireInput(Arrays.copyOf(bytes, length));
            assertThatThrownBy(() -> RecordCodec.readValue(input, Message.class))
                    .isInstanceOf(IOException.class);
        }
    }

    @Property(tries = 200, seed = "1")
    void readsRecordsOfAnEarlierAndALaterRelease(@ForAll @IntRange(max = 9000) int textLength, @ForAll long hint) {
        String text = "x".repeat(textLength);
        Leaves earlier = new Leaves(List.of(new Leaf(text, 1), new Leaf("", 2)), "end");
        LongFunction<LaterLeaves> later = value -> new LaterLeaves(
                List.of(
                        new LaterLeaf(text, 1, false, List.of(), null, value),
                        new LaterLeaf("", 2, false, List.of(), null, 0)),
                "end");

        assertThat(RecordCodec.decodeValue(RecordCodec.encodeValue(later.apply(hint)), Leaves.class))
                .isEqualTo(earlier);
        assertThat(RecordCodec.decodeValue(RecordCodec.encodeValue(earlier), LaterLeaves.class))
                .isEqualTo(later.apply(0));
    }

    @Test
    void refusesToDropAComponentThatIsInUse() {
        for (LaterLeaf leaf : List.of(
                new LaterLeaf("", 0, true, List.of(), null, 0),
                new LaterLeaf("", 0, false, List.of(0L), null, 0),
                new LaterLeaf("", 0, false, List.of(), "", 0))) {
            assertThatThrownBy(() -> RecordCodec.decodeValue(RecordCodec.encodeValue(leaf), Leaf.class))
                    .hasMessageContaining("upgrade this node");
        }
    }

    @Test
    @Tag(Fuzzer.TAG)
    void refusesMalformedBytesWithAnIoException() throws Exception {
        new Fuzzer("records", 5_000, IOException.class::isInstance)
                .assertSurvives(
                        RecordCodec.encodeValue(SAMPLE),
                        bytes -> RecordCodec.readValue(new WireInput(bytes), Sample.class));
    }

    @Test
    void refusesDeepNestingOfLongLists() throws IOException {
        WireOutput output = new WireOutput();

        for (int depth = 0; depth < 200_000; depth++) {
            // A record with a list of 100,000 elements, the first of which is another branch.
            LongStream.of(100_000, 1, 1, 100_000, 1, 1).forEach(output::writeLong);
        }

        assertThatThrownBy(() -> RecordCodec.readValue(new WireInput(output.toByteArray()), Branch.class))
                .hasMessageContaining("nested too deeply");
    }
}
