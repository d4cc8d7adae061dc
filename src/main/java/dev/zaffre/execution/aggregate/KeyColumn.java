package dev.zaffre.execution.aggregate;

import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Strings;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.rows.RowFields;
import dev.zaffre.execution.rows.RowPages;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Stores one grouping key of the current batch in new groups, and compares it with the keys of existing groups. */
final class KeyColumn {
    private final ValueField field;
    private final ScratchVector scratch;
    private Buffer values = Buffer.EMPTY;
    private @Nullable Buffer nulls;
    /** Whether the strings belong to a dictionary, which outlives the groups. */
    private boolean areStringsStable;

    /** Set while all input has had this dictionary. The groups then hold its codes instead of string addresses. */
    private @Nullable Dictionary dictionary;

    private boolean hasInput;

    KeyColumn(Type type, FieldAllocator fields, MemoryContext memory) {
        field = ValueField.allocate(type.getLayout(), fields);
        scratch = new ScratchVector(type, memory);
    }

    ValueField getField() {
        return field;
    }

    /** Returns whether the keys of the current batch are strings that groups store in their own pages. */
    boolean hasCopiedStrings() {
        return field.layout() == Layout.STRING && !areStringsStable;
    }

    /** Starts a batch. {@code rows} are all groups that are yet to be read. */
    void setInput(Vector vector, int rowCount, GroupRows rows) {
        if (!hasInput) {
            dictionary = vector.dictionary();
            hasInput = true;
        } else if (dictionary != null && !dictionary.equals(vector.dictionary())) {
            replaceCodes(dictionary, rows.createIterator());
            dictionary = null;
        }
        nulls = vector.nulls();
        areStringsStable = vector.dictionary() != null;
        if (field.layout() == Layout.DOUBLE) {
            values = scratch.prepareValues(rowCount);
            normalizeDoubles(vector.values(), rowCount, values);
        } else {
            values = dictionary != null
                    ? vector.values()
                    : scratch.flatten(vector, rowCount).values();
        }
    }

    /** Stores the key of each of the first {@code count} of {@code rows} in its new group. */
    void store(int[] rows, int count, long[] groups, RowPages stringPages) {
        switch (getStoredLayout()) {
            case LONG, DOUBLE -> storeWords(rows, count, groups, 1, 0);
            case INT128 -> {
                storeWords(rows, count, groups, 2, 0);
                storeWords(rows, count, groups, 2, 1);
            }
            case STRING -> storeStrings(rows, count, groups, stringPages);
        }
    }

    /** Marks those of the first {@code count} of {@code rows} whose key is not their group's. */
    void markMismatches(int[] rows, int count, long[] groups, BitSet mismatches) {
        switch (getStoredLayout()) {
            case LONG, DOUBLE -> compareWords(rows, count, groups, 1, 0, mismatches);
            case INT128 -> {
                compareWords(rows, count, groups, 2, 0, mismatches);
                compareWords(rows, count, groups, 2, 1, mismatches);
            }
            case STRING -> compareStrings(rows, count, groups, mismatches);
        }
    }

    /** Copies the keys of the first {@code count} of {@code groups} to {@code target}. */
    Vector read(long[] groups, int count, ScratchVector target) {
        if (dictionary == null) {
            return field.read(groups, count, target);
        }
        Buffer codes = target.prepareValues(count);
        RowFields.gatherValues(1, groups, count, field.offset(), codes);
        return new Vector(
                target.getType(),
                codes,
                field.attachNulls(codes, groups, count, target).nulls(),
                dictionary);
    }

    private Layout getStoredLayout() {
        return dictionary == null ? field.layout() : Layout.LONG;
    }

    private void replaceCodes(Dictionary source, GroupIterator iterator) {
        long[] groups = new long[1];
        while (iterator.next(groups, 1) > 0) {
            long code = NativeMemory.getLong(groups[0] + field.offset());
            NativeMemory.setLong(groups[0] + field.offset(), source.getAddress(code));
            NativeMemory.setInt(groups[0] + field.lengthOffset(), source.getLength(code));
        }
    }

    private static void normalizeDoubles(Buffer source, int rowCount, Buffer target) {
        for (int row = 0; row < rowCount; row++) {
            target.setLong(row, Hashing.normalizeDouble(source.getDouble(row)));
        }
    }

    /** Returns 0 for NULL, and -1 otherwise. */
    private static long getPresenceMask(@Nullable Buffer nulls, int row) {
        return nulls == null ? -1 : nulls.getByte(row) - 1L;
    }

    private void storeWords(int[] rows, int count, long[] groups, long wordCount, int wordIndex) {
        int offset = field.offset() + 8 * wordIndex;
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            long presenceMask = getPresenceMask(nulls, row);
            NativeMemory.setLong(groups[row] + offset, values.getLong(wordCount * row + wordIndex) & presenceMask);
            NativeMemory.setByte(groups[row] + field.presenceOffset(), (byte) -presenceMask);
        }
    }

    private void storeStrings(int[] rows, int count, long[] groups, RowPages stringPages) {
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            long presenceMask = getPresenceMask(nulls, row);
            long address = values.getLong(2L * row);
            int length = (int) (values.getLong(2L * row + 1) & presenceMask);
            if (!areStringsStable) {
                long copyAddress = stringPages.allocate(length);
                Strings.copy(address, copyAddress, length);
                address = copyAddress;
            }
            NativeMemory.setLong(groups[row] + field.offset(), address);
            NativeMemory.setInt(groups[row] + field.lengthOffset(), length);
            NativeMemory.setByte(groups[row] + field.presenceOffset(), (byte) -presenceMask);
        }
    }

    private void compareWords(int[] rows, int count, long[] groups, long wordCount, int wordIndex, BitSet mismatches) {
        Buffer words = values;
        Buffer nullFlags = nulls;
        int offset = field.offset() + 8 * wordIndex;
        int presenceOffset = field.presenceOffset();
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            long presenceMask = getPresenceMask(nullFlags, row);
            long word = words.getLong(wordCount * row + wordIndex) & presenceMask;
            long difference = (NativeMemory.getLong(groups[row] + offset) ^ word)
                    | (NativeMemory.getByte(groups[row] + presenceOffset) + presenceMask);
            if (difference != 0) {
                mismatches.set(row);
            }
        }
    }

    private void compareStrings(int[] rows, int count, long[] groups, BitSet mismatches) {
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            long presenceMask = getPresenceMask(nulls, row);
            int length = (int) (values.getLong(2L * row + 1) & presenceMask);
            long address = values.getLong(2L * row);
            long groupAddress = NativeMemory.getLong(groups[row] + field.offset());
            if (NativeMemory.getByte(groups[row] + field.presenceOffset()) != -presenceMask
                    || NativeMemory.getInt(groups[row] + field.lengthOffset()) != length
                    || (address != groupAddress && !Strings.areEqual(address, groupAddress, length))) {
                mismatches.set(row);
            }
        }
    }
}
