package dev.zaffre.broadcast.join;

import dev.zaffre.broadcast.image.ColumnSection;
import dev.zaffre.broadcast.image.Image;
import dev.zaffre.broadcast.image.KeyIndex;
import dev.zaffre.broadcast.image.KeyProbe;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.ColumnMapper;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.memory.Buffer;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An image with a unique integer key, as functions that a scan can cache: from a key to its image row, and from that row
 * to a column. Their cache keys are the loaded sections themselves, so nothing computed from one load of an image is used
 * with another.
 */
public final class JoinIndex implements AutoCloseable {
    /** The image row of a key without a match. */
    public static final long NO_MATCH = -1;

    private final ImageHandle handle;
    private final List<Type> imageTypes;

    /** Takes over {@code handle}. */
    public JoinIndex(ImageHandle handle, List<Type> imageTypes) {
        this.handle = handle;
        this.imageTypes = imageTypes;
    }

    /** Returns an operator that waits for the image and then runs {@code operator}, which may create the mappers. */
    public Operator runWhenLoaded(Supplier<Operator> operator) {
        return new ImageOperator(handle, _ -> operator.get());
    }

    public ColumnMapper createRowMapper(OperatorContext context) {
        return new RowMapper(getImage().index(), context);
    }

    /** Returns a mapper from image rows. Without a match, the value is NULL if {@code outer} and arbitrary otherwise. */
    public ColumnMapper createValueMapper(int columnIndex, boolean outer, OperatorContext context) {
        return new ValueMapper(getImage().getColumn(columnIndex), imageTypes.get(columnIndex), outer, context);
    }

    @Override
    public void close() {
        handle.close();
    }

    private Image getImage() {
        return handle.getImage().resultNow();
    }

    private static final class RowMapper implements ColumnMapper {
        private final KeyIndex index;
        private final int batchSize;
        private final ScratchVector scratch;
        private @Nullable KeyProbe probe;

        RowMapper(KeyIndex index, OperatorContext context) {
            this.index = index;
            batchSize = context.getBatchSize();
            scratch = new ScratchVector(Type.INTEGER, context.getMemory());
        }

        @Override
        public Object getCacheKey() {
            return index;
        }

        @Override
        public Vector map(Vector keys, int rowCount) {
            probe = probe != null ? probe : new KeyProbe(List.of(0), batchSize);
            int matchCount = probe.findMatches(new Batch(rowCount, List.of(keys)), index, null);
            Buffer imageRows = scratch.prepareValues(rowCount);
            imageRows.slice(0, 8L * rowCount).fill((byte) NO_MATCH);
            int[] probeRows = probe.getProbeRows();
            int[] matchedRows = probe.getFirstRows();
            for (int match = 0; match < matchCount; match++) {
                imageRows.setLong(probeRows[match], matchedRows[match]);
            }
            return new Vector(Type.INTEGER, imageRows, null, null);
        }
    }

    private static final class ValueMapper implements ColumnMapper {
        private final ColumnSection section;
        private final boolean outer;
        private final ScratchVector scratch;
        private int[] rows = {};

        ValueMapper(ColumnSection section, Type type, boolean outer, OperatorContext context) {
            this.section = section;
            this.outer = outer;
            scratch = new ScratchVector(type, context.getMemory());
        }

        @Override
        public @Nullable Object getCacheKey() {
            boolean isFlatString = scratch.getType().getLayout() == Layout.STRING && !section.hasDictionary();
            return isFlatString ? null : List.of(section, outer);
        }

        @Override
        public Vector map(Vector imageRows, int rowCount) {
            if (rows.length < rowCount) {
                rows = new int[rowCount];
            }
            copyRows(imageRows.values(), rowCount, rows);
            Vector values = section.gather(rows, rowCount, scratch);
            if (!outer) {
                return values;
            }
            Buffer nulls = scratch.prepareNulls(rowCount);
            for (int row = 0; row < rowCount; row++) {
                nulls.setByte(row, (byte) (values.isNull(row) || imageRows.getLong(row) == NO_MATCH ? 1 : 0));
            }
            return new Vector(values.type(), values.values(), nulls, values.dictionary());
        }

        /** Row 0, which is always readable, is the placeholder for a missing match. */
        private static void copyRows(Buffer imageRows, int rowCount, int[] rows) {
            for (int row = 0; row < rowCount; row++) {
                rows[row] = Math.max(0, (int) imageRows.getLong(row));
            }
        }
    }
}
