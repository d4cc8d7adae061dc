package dev.zaffre.lookup.table;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import dev.zaffre.columnar.Gather;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.util.Objects;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Rows that are the entries of a {@link PackedRowTable}. One that had to be fetched may not fit an entry, so its word is
 * negative and holds its state and its index in a {@link RowBlock}. Reusable; not thread-safe.
 */
public final class PackedRows implements LookupRows {
    private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;
    private static final int INDEX_SHIFT = RowHeader.BIT_COUNT;

    private final MemoryContext memory;
    private final RowBlock fetchedRows;
    private RowFormat format;
    private PackedLayout layout = new PackedLayout(0);
    private Buffer entries = Buffer.EMPTY;

    private Buffer selectedEntries = Buffer.EMPTY;

    /** The rows that are or were PENDING, as ints. */
    private Buffer pendingRows = Buffer.EMPTY;

    private int pendingCount;

    private int rowCount;
    private int selectedCount;

    public PackedRows(RowFormat format, MemoryContext memory) {
        this.format = format;
        this.memory = memory;
        fetchedRows = RowBlock.createBounded(format, memory);
    }

    /** Replaces the content by {@code count} of {@code newEntries}. Each unresolved one needs a {@link #setHeader}. */
    public void reset(RowFormat newFormat, PackedLayout newLayout, long[] newEntries, int count) {
        entries = memory.grow(entries, 8L * count);
        MemorySegment.copy(newEntries, 0, entries.asSegment(), JAVA_LONG_UNALIGNED, 0, count);
        pendingRows = memory.grow(pendingRows, 4L * count);
        pendingCount = 0;
        fetchedRows.reset(newFormat, 0);
        format = newFormat;
        layout = newLayout;
        rowCount = count;
    }

    public PackedLayout getLayout() {
        return layout;
    }

    @Override
    public int getRowCount() {
        return rowCount;
    }

    @Override
    public long getHeader(int row) {
        return NativeMemory.getLong(entries.address() + 8L * Objects.checkIndex(row, rowCount));
    }

    @Override
    public void setHeader(int row, long header) {
        NativeMemory.setLong(entries.address() + 8L * Objects.checkIndex(row, rowCount), header);
        if (RowHeader.getState(header) == RowHeader.PENDING) {
            NativeMemory.setInt(pendingRows.address() + 4L * Objects.checkIndex(pendingCount++, rowCount), row);
        }
    }

    @Override
    public void clearRow(int row) {
        setHeader(row, 0);
    }

    @Override
    public void resolvePendingRows(RowBlock[] sources) {
        fetchedRows.reset(format, pendingCount);
        for (int index = 0; index < pendingCount; index++) {
            int row = getPendingRow(index);
            long header = getHeader(row);
            fetchedRows.copyRow(sources[(int) RowHeader.getGroupId(header)], RowHeader.getKeyIndex(header), index);
            setHeader(
                    row,
                    Long.MIN_VALUE | ((long) index << INDEX_SHIFT) | RowHeader.getState(fetchedRows.getHeader(index)));
        }
    }

    @Override
    public Vector decodeColumn(int columnIndex, ScratchVector output) {
        return decodeEntries(columnIndex, entries, rowCount, output);
    }

    @Override
    public int selectFoundRows(int[] rows) {
        selectedEntries = memory.grow(selectedEntries, 8L * rowCount);
        selectedCount = compactFoundEntries(entries.address(), rowCount, selectedEntries.address(), rows);
        return selectedCount;
    }

    @Override
    public void selectRows(int[] rows, int count) {
        selectedEntries = memory.grow(selectedEntries, 8L * count);
        Gather.gatherValues(1, entries, rows, count, selectedEntries, 0);
        selectedCount = count;
    }

    @Override
    public Vector decodeSelection(int columnIndex, ScratchVector output) {
        return decodeEntries(columnIndex, selectedEntries, selectedCount, output);
    }

    private static int compactFoundEntries(long source, int count, long target, int[] rows) {
        int foundCount = 0;
        for (int row = 0; row < count; row++) {
            long entry = NativeMemory.getLong(source + 8L * row);
            NativeMemory.setLong(target + 8L * foundCount, entry);
            rows[foundCount] = row;
            foundCount += RowHeader.countFound(entry);
        }
        return foundCount;
    }

    private int getPendingRow(int index) {
        return NativeMemory.getInt(pendingRows.address() + 4L * index);
    }

    private Vector decodeEntries(int columnIndex, Buffer source, int count, ScratchVector output) {
        RowField field = format.getField(columnIndex);
        Buffer values = output.prepareValues(count);
        Buffer nulls = output.prepareNulls(count);
        long codeMask = layout.getMask(columnIndex) << layout.getShift(columnIndex);
        boolean hasNulls = decodeCodes(source, count, codeMask, layout.getShift(columnIndex), values);
        if (field.interner() == null) {
            decodeNumbers(values, count);
        }
        if (hasNulls) {
            flagNulls(source.address(), count, codeMask, nulls.address());
        } else if (pendingCount > 0) {
            nulls.slice(0, count).fill((byte) 0);
        }
        if (pendingCount > 0) {
            hasNulls |= copyFetchedValues(field, source.address(), count, values.address(), nulls.address());
        }
        StringHeap heap = fetchedRows.getHeap();
        return field.createVector(values, hasNulls ? nulls : null, count, heap.getByteCount() > 0 ? heap : null);
    }

    /** Subtracts 1 from each code except that of NULL, and returns whether a row that was not fetched is NULL. */
    private static boolean decodeCodes(Buffer source, int count, long codeMask, int shift, Buffer values) {
        int vectorCount = SPECIES.loopBound(count);
        long nullBits = decodeCodeVectors(source.address(), vectorCount, codeMask, shift, values.address());
        for (int row = vectorCount; row < count; row++) {
            long entry = source.getLong(row);
            long value = ((entry & codeMask) >>> shift) - 1;
            values.setLong(row, value & ~(value >> 63));
            nullBits |= value & ~entry;
        }
        return nullBits < 0;
    }

    private static long decodeCodeVectors(long source, int count, long codeMask, int shift, long values) {
        LongVector nullBits = LongVector.zero(SPECIES);
        for (int row = 0; row < count; row += SPECIES.length()) {
            LongVector words =
                    LongVector.fromMemorySegment(SPECIES, NativeMemory.ALL, source + 8L * row, ByteOrder.nativeOrder());
            LongVector codes =
                    words.and(codeMask).lanewise(VectorOperators.LSHR, shift).sub(1);
            codes.max(0).intoMemorySegment(NativeMemory.ALL, values + 8L * row, ByteOrder.nativeOrder());
            nullBits = nullBits.or(codes.and(words.not()));
        }
        return nullBits.reduceLanes(VectorOperators.OR);
    }

    private static void decodeNumbers(Buffer values, int count) {
        for (int row = 0; row < count; row++) {
            values.setLong(row, PackedLayout.decodeZigZag(values.getLong(row)));
        }
    }

    private static void flagNulls(long source, int count, long codeMask, long nulls) {
        for (int row = 0; row < count; row++) {
            NativeMemory.setByte(nulls + row, (byte)
                    (((NativeMemory.getLong(source + 8L * row) & codeMask) - 1) >>> 63));
        }
    }

    /** Returns whether a fetched value is NULL. */
    private boolean copyFetchedValues(RowField field, long source, int count, long values, long nulls) {
        boolean hasAllRows = source == entries.address();
        int candidateCount = hasAllRows ? pendingCount : count;
        int commonPresence = 1;
        for (int index = 0; index < candidateCount; index++) {
            int row = hasAllRows ? getPendingRow(index) : index;
            long entry = NativeMemory.getLong(source + 8L * row);
            if (entry < 0) {
                long address = fetchedRows.getRowAddress((int) (entry >>> INDEX_SHIFT));
                int presence = field.getPresence(address);
                NativeMemory.setLong(values + 8L * row, field.getWord(address));
                NativeMemory.setByte(nulls + row, (byte) (presence ^ 1));
                commonPresence &= presence;
            }
        }
        return commonPresence == 0;
    }
}
