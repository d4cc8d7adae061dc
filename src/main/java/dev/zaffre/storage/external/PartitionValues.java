package dev.zaffre.storage.external;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.storage.conversion.EncodedSplit;
import org.jspecify.annotations.Nullable;

/** Converts the text of a partition value. */
public final class PartitionValues {
    private PartitionValues() {}

    /** Returns {@code text} cast to the type of {@code column}. */
    public static Literal parseValue(@Nullable String text, Column column) {
        if (text == null || column.type().equals(Type.VARCHAR)) {
            return new Literal(column.type(), text);
        }
        try (MemoryContext memory = MemoryPool.UNLIMITED.createContext()) {
            Vector value = EncodedSplit.castValues(
                    EncodedSplit.repeatValue(Type.VARCHAR, text, 1, memory), column.type(), 1, memory);
            return Literal.of(column.type(), JavaValues.get(value, 0));
        } catch (ZaffreException e) {
            throw new ZaffreException(
                    ErrorCode.DATA_CORRUPT,
                    "the partition value '%s' of column %s is not a %s".formatted(text, column.name(), column.type()),
                    e);
        }
    }
}
