package dev.zaffre.join;

import static java.util.Objects.requireNonNull;

import com.google.common.math.IntMath;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.ColumnMapper;
import dev.zaffre.execution.ColumnMapper.Identity;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.join.SelectionCache.BuildFilter;
import dev.zaffre.join.image.Bitmaps;
import dev.zaffre.join.image.ColumnSection;
import dev.zaffre.join.image.Image;
import dev.zaffre.join.image.KeyIndex;
import dev.zaffre.join.image.KeyProbe;
import dev.zaffre.join.image.SectionId;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An image with a unique key, as functions whose results a scan can store: from a key to its image row, and from
 * that row to a column. Every result is NULL for a key without a match.
 */
public final class JoinIndex implements AutoCloseable {
    private static final ThreadLocal<MapperScratch> SCRATCH = ThreadLocal.withInitial(() -> new MapperScratch(0));

    /** The arrays of one call of a mapper. A thread's mappers share them, since a scan may have one for each of many columns. */
    private static final class MapperScratch {
        final KeyProbe probe;
        final int[] rows;
        final int[] indexes;

        MapperScratch(int capacity) {
            probe = new KeyProbe(List.of(0), capacity);
            rows = new int[capacity];
            indexes = new int[capacity];
        }
    }

    private final ImageHandle handle;
    private final JoinDefinition join;
    private final List<Type> imageTypes;
    private final List<SectionId> columnIds;
    private final @Nullable BuildFilter buildFilter;

    /** Takes over {@code handle} and {@code buildFilter}. */
    public JoinIndex(
            ImageHandle handle, JoinDefinition join, List<SectionId> columnIds, @Nullable BuildFilter buildFilter) {
        this.handle = handle;
        this.join = join;
        imageTypes = join.node().imageTypes();
        this.columnIds = columnIds;
        this.buildFilter = buildFilter;
    }

    /** Returns an operator that waits for the image and then runs {@code operator}, which may create the mappers. */
    public Operator runWhenLoaded(Supplier<Operator> operator) {
        return new ImageOperator(handle, _ -> operator.get());
    }

    /** Returns a future after which the mappers may be created. */
    public CompletableFuture<?> whenLoaded() {
        return handle.getImage().copy();
    }

    /** Returns a mapper from keys to INTEGER image rows. */
    public ColumnMapper createRowMapper(OperatorContext context) {
        return join.hasExactKey()
                ? new RowMapper(getImage().index(), context)
                : new HashedKeyMapper(getImage(), join, columnIds, context);
    }

    /** Returns a mapper from probe rows to {@link StoredMatches}. It is the only one for an image with duplicate keys. */
    public ColumnMapper createStoredMatchMapper(OperatorContext context) {
        return new StoredMatches(getImage(), join, columnIds, context);
    }

    /** Returns a mapper from image rows to FALSE, whose stored form takes one bit for each row. */
    public ColumnMapper createMatchMapper(OperatorContext context) {
        ScratchVector scratch = new ScratchVector(Type.BOOLEAN, context.getMemory());
        return new ColumnMapper() {
            @Override
            public Identity getIdentity() {
                return new Identity(0, 0);
            }

            @Override
            public Vector map(Vector imageRows, int rowCount) {
                return new Vector(Type.BOOLEAN, prepareZeros(scratch, rowCount), imageRows.nulls(), null);
            }
        };
    }

    /** Returns a mapper from image rows to the values of a column. */
    public ColumnMapper createValueMapper(int columnIndex, OperatorContext context) {
        return new ValueMapper(
                getImage().getColumn(columnIndex),
                columnIds.get(columnIndex),
                new ScratchVector(imageTypes.get(columnIndex), context.getMemory()));
    }

    /** Returns a mapper from image rows, none of which is NULL, to whether they pass the build filter. */
    public ColumnMapper createFilterMapper(OperatorContext context) {
        return new FilterMapper(getImage(), requireNonNull(buildFilter), context.getMemory());
    }

    @Override
    public void close() {
        if (buildFilter != null) {
            buildFilter.close(handle::close);
        } else {
            handle.close();
        }
    }

    private Image getImage() {
        return handle.getImage().resultNow();
    }

    private static MapperScratch getScratch(int rowCount) {
        if (SCRATCH.get().rows.length < rowCount) {
            SCRATCH.set(new MapperScratch(IntMath.ceilingPowerOfTwo(rowCount)));
        }
        return SCRATCH.get();
    }

    private static Buffer prepareZeros(ScratchVector scratch, int rowCount) {
        Buffer values = scratch.prepareValues(rowCount).slice(0, 8L * rowCount);
        values.fill((byte) 0);
        return values;
    }

    /** Even a NULL image row is a readable row, because a chunk gives it the number of another row, or 0. */
    private static int[] copyRows(Vector imageRows, int rowCount) {
        int[] rows = getScratch(rowCount).rows;
        Buffer values = imageRows.values();
        for (int row = 0; row < rowCount; row++) {
            rows[row] = (int) values.getLong(row);
        }
        return rows;
    }

    private static final class RowMapper implements ColumnMapper {
        private final KeyIndex index;
        private final ScratchVector scratch;
        private final ScratchVector keyScratch;

        RowMapper(KeyIndex index, OperatorContext context) {
            this.index = index;
            scratch = new ScratchVector(Type.INTEGER, context.getMemory());
            keyScratch = new ScratchVector(Type.BIGINT, context.getMemory());
        }

        @Override
        public Identity getIdentity() {
            return new Identity(
                    index.getNumbering().getLineageId(), index.getNumbering().getId());
        }

        @Override
        public boolean canUpdate(long earlierVersion) {
            return index.getNumbering().continues(earlierVersion);
        }

        @Override
        public Vector map(Vector keys, int rowCount) {
            Buffer imageRows = prepareZeros(scratch, rowCount);
            Buffer nulls = scratch.prepareNulls(rowCount).slice(0, rowCount);
            nulls.fill((byte) 1);
            return addMatches(keys, rowCount, row -> row, imageRows, nulls);
        }

        /** Probes only the keys that had no match, or whose image row has been deleted since. */
        @Override
        public Vector update(Vector keys, Vector earlierRows, int rowCount) {
            Buffer imageRows = scratch.prepareValues(rowCount);
            earlierRows.values().copyTo(0, imageRows, 0, 8L * rowCount);
            Buffer nulls = scratch.prepareNulls(rowCount);
            int[] unmatchedRows = getScratch(rowCount).rows;
            int unmatchedCount = 0;
            for (int row = 0; row < rowCount; row++) {
                boolean isMatched = isLiveMatch(earlierRows, row);
                nulls.setByte(row, (byte) (isMatched ? 0 : 1));
                unmatchedRows[unmatchedCount] = row;
                unmatchedCount += isMatched ? 0 : 1;
            }
            Vector unmatchedKeys = keyScratch.gather(keys, unmatchedRows, unmatchedCount);
            return addMatches(unmatchedKeys, unmatchedCount, keyIndex -> unmatchedRows[keyIndex], imageRows, nulls);
        }

        @Override
        public boolean keepsResults(Vector earlierRows, int rowCount) {
            for (int row = 0; row < rowCount; row++) {
                if (!isLiveMatch(earlierRows, row)) {
                    return false;
                }
            }
            return true;
        }

        private boolean isLiveMatch(Vector imageRows, int row) {
            return !imageRows.isNull(row) && index.getNumbering().isLive((int) imageRows.getLong(row));
        }

        private Vector addMatches(Vector keys, int keyCount, IntUnaryOperator getRow, Buffer imageRows, Buffer nulls) {
            KeyProbe probe = getScratch(keyCount).probe;
            int matchCount = keyCount == 0 ? 0 : probe.findMatches(new Batch(keyCount, List.of(keys)), index, null);
            int[] keyIndexes = probe.getProbeRows();
            int[] matchedRows = probe.getFirstRows();
            for (int match = 0; match < matchCount; match++) {
                int row = getRow.applyAsInt(keyIndexes[match]);
                imageRows.setLong(row, matchedRows[match]);
                nulls.setByte(row, (byte) 0);
            }
            return new Vector(Type.INTEGER, imageRows, nulls, null);
        }
    }

    private static final class ValueMapper implements ColumnMapper {
        private final ColumnSection section;
        private final SectionId id;
        private final ScratchVector scratch;

        ValueMapper(ColumnSection section, SectionId id, ScratchVector scratch) {
            this.section = section;
            this.id = id;
            this.scratch = scratch;
        }

        @Override
        public @Nullable Identity getIdentity() {
            boolean isFlatString = scratch.getType().getLayout() == Layout.STRING && getDictionary() == null;
            return isFlatString
                    ? null
                    : new Identity(Hashing.hashText(id.name() + scratch.getType()), id.contentHash());
        }

        @Override
        public @Nullable Dictionary getDictionary() {
            return section.getDictionary();
        }

        @Override
        public Vector map(Vector imageRows, int rowCount) {
            int[] rows = copyRows(imageRows, rowCount);
            Vector values = section.gather(rows, rowCount, scratch);
            Buffer nulls = values.nulls();
            Buffer unmatched = imageRows.nulls();
            for (int row = 0; nulls != null && unmatched != null && row < rowCount; row++) {
                nulls.setByte(row, (byte) (nulls.getByte(row) | unmatched.getByte(row)));
            }
            return new Vector(values.type(), values.values(), nulls != null ? nulls : unmatched, values.dictionary());
        }
    }

    private static final class FilterMapper implements ColumnMapper {
        private final Image image;
        private final BuildFilter buildFilter;
        private final PairFilter filter;
        private final ScratchVector scratch;

        FilterMapper(Image image, BuildFilter buildFilter, MemoryContext memory) {
            this.image = image;
            this.buildFilter = buildFilter;
            filter = buildFilter.createPairFilter(image, memory);
            scratch = new ScratchVector(Type.BOOLEAN, memory);
        }

        @Override
        public Vector map(Vector imageRows, int rowCount) {
            int[] rows = copyRows(imageRows, rowCount);
            Buffer flags = prepareZeros(scratch, rowCount);
            Buffer rowBitmap = buildFilter.getSelection().rowBitmap();
            if (rowBitmap != null) {
                for (int index = 0; index < rowCount; index++) {
                    flags.setLong(index, Bitmaps.getBit(rowBitmap, rows[index]));
                }
            } else {
                evaluateRows(rows, rowCount, flags);
            }
            return new Vector(Type.BOOLEAN, flags, null, null);
        }

        private void evaluateRows(int[] rows, int rowCount, Buffer flags) {
            int[] indexes = getScratch(rowCount).indexes;
            FilterMemo memo = buildFilter.findMemo(image);
            int count = rowCount;
            if (memo == null) {
                Arrays.setAll(indexes, index -> index);
            } else {
                count = memo.findResults(rows, rowCount, flags, indexes);
            }
            if (count == 0) {
                return;
            }
            buildFilter.addEvaluations(count, image);
            int[] passingIndexes = Arrays.copyOf(indexes, count);
            int[] passingRows = new int[count];
            Arrays.setAll(passingRows, position -> rows[indexes[position]]);
            int passingCount = filter.retainPairs(new Batch(rowCount, List.of()), passingIndexes, passingRows, count);
            for (int position = 0; position < passingCount; position++) {
                flags.setLong(passingIndexes[position], 1);
            }
            for (int position = 0; memo != null && position < count; position++) {
                memo.putResult(rows[indexes[position]], flags.getLong(indexes[position]));
            }
        }
    }
}
