package dev.zaffre.plan;

import com.google.common.collect.Lists;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.CompressedRecords;
import dev.zaffre.common.LosslessUtf8;
import dev.zaffre.plan.Expression.Literal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The bounds of {@link PlanNode.AssignRange}.
 *
 * @param isRepeated whether {@link RepeatedBounds} has omitted them from a message
 */
@SuppressWarnings("ArrayRecordComponent") // The bytes never change; instances are not compared.
public record RangeBounds(int count, byte[] compressedTexts, boolean isRepeated) {
    static final RangeBounds REPEATED = new RangeBounds(0, new byte[0], true);

    /** The text of each literal, key by key, because the values of one key resemble each other. One that is not UTF-8 is a byte[]. */
    private record Texts(List<Type> types, List<List<@Nullable Object>> textsByKey) {}

    /** The literals of one key have one type. */
    public static RangeBounds compress(List<List<Literal>> bounds) {
        List<Type> types = bounds.isEmpty() ? List.of() : Lists.transform(bounds.getFirst(), Literal::type);
        List<List<@Nullable Object>> texts = new ArrayList<>();
        for (int key = 0; key < types.size(); key++) {
            texts.add(new ArrayList<>());
            for (List<Literal> bound : bounds) {
                String text = bound.get(key).text();
                texts.getLast().add(text == null || LosslessUtf8.isUtf8(text) ? text : LosslessUtf8.encodeText(text));
            }
        }
        return new RangeBounds(bounds.size(), CompressedRecords.compressRecord(new Texts(types, texts)), false);
    }

    public List<List<Literal>> decompress() {
        Texts texts = CompressedRecords.decompressRecord(compressedTexts, Texts.class);
        return IntStream.range(0, count)
                .mapToObj(index -> IntStream.range(0, texts.types().size())
                        .mapToObj(key -> new Literal(
                                texts.types().get(key),
                                decodeText(texts.textsByKey().get(key).get(index))))
                        .toList())
                .toList();
    }

    private static @Nullable String decodeText(@Nullable Object text) {
        return text instanceof byte[] bytes ? LosslessUtf8.decodeBytes(bytes) : (String) text;
    }
}
