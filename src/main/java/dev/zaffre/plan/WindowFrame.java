package dev.zaffre.plan;

import dev.zaffre.plan.Expression.ColumnReference;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of its partition that a window function reads for one row: from {@code start} to {@code end}, inclusive. */
public record WindowFrame(Bound start, Bound end) {
    public static final WindowFrame PARTITION = new WindowFrame(Bound.UNBOUNDED, Bound.UNBOUNDED);
    public static final WindowFrame THROUGH_PEERS = new WindowFrame(Bound.UNBOUNDED, Bound.PEERS);

    /** What a bound denotes the first or the last row of. */
    public enum Kind {
        PARTITION,
        /** The rows that equal the current row in the window's order. */
        PEERS,
        /** The row at {@code rowOffset} from the current row. */
        ROW,
        /** The rows whose {@code key} equals the current row's {@code value}, or the index at which they would be. */
        VALUE
    }

    /** One end of a frame. {@code key} and {@code value} have one type, and are ordered as the window's only order key is. */
    public record Bound(
            Kind kind,
            long rowOffset,
            @Nullable ColumnReference key,
            @Nullable ColumnReference value) {
        public static final Bound UNBOUNDED = new Bound(Kind.PARTITION, 0, null, null);
        public static final Bound PEERS = new Bound(Kind.PEERS, 0, null, null);

        public static Bound ofRowOffset(long rowOffset) {
            return new Bound(Kind.ROW, Math.clamp(rowOffset, Integer.MIN_VALUE, Integer.MAX_VALUE), null, null);
        }

        private Bound mapColumns(UnaryOperator<ColumnReference> mapper) {
            return key == null || value == null
                    ? this
                    : new Bound(kind, rowOffset, mapper.apply(key), mapper.apply(value));
        }
    }

    /** Returns whether each row's frame is its whole partition, in a window that {@code hasOrder} or not. */
    public boolean coversPartition(boolean hasOrder) {
        return equals(PARTITION) || (equals(THROUGH_PEERS) && !hasOrder);
    }

    Stream<ColumnReference> listColumns() {
        return Stream.of(start.key, start.value, end.key, end.value).filter(Objects::nonNull);
    }

    WindowFrame mapColumns(UnaryOperator<ColumnReference> mapper) {
        return new WindowFrame(start.mapColumns(mapper), end.mapColumns(mapper));
    }
}
