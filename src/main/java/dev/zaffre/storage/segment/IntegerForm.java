package dev.zaffre.storage.segment;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.Gather;
import dev.zaffre.columnar.Strings;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.storage.segment.ChunkHeader.Encoding;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A column in the encoding that suits its values.
 *
 * @param integers a long for each row, which is arbitrary at a NULL row
 * @param wordPairs the entries of a DICTIONARY, or the rows of STRINGS or WORD_PAIRS
 * @param parameter see {@link ChunkHeader}
 */
record IntegerForm(Encoding encoding, Buffer integers, Buffer wordPairs, int parameter, long stringByteCount) {
    private static final int MAX_ENTRY_COUNT = 1 << 14;
    private static final int MAX_DICTIONARY_SIZE = 1 << 20;
    private static final int MIN_ROWS_PER_ENTRY = 2;
    private static final int MAX_DIVISOR = 1_000_000;

    static IntegerForm convert(Vector vector, int rowCount, MemoryContext memory) {
        Buffer integers = memory.allocate(8L * rowCount);
        return switch (vector.getLayout()) {
            case LONG -> copyWords(vector, integers);
            case DOUBLE -> convertDoubles(vector, rowCount, integers);
            case INT128 -> convertWideIntegers(vector, rowCount, integers, memory);
            case STRING -> convertStrings(vector, rowCount, integers, memory);
        };
    }

    private static IntegerForm copyWords(Vector vector, Buffer integers) {
        vector.values().copyTo(0, integers, 0, integers.size());
        return new IntegerForm(Encoding.INTEGERS, integers, Buffer.EMPTY, 0, 0);
    }

    private static IntegerForm convertDoubles(Vector vector, int rowCount, Buffer integers) {
        for (int divisor = 1; divisor <= MAX_DIVISOR; divisor *= 10) {
            if (tryScale(vector, rowCount, divisor, integers)) {
                return new IntegerForm(Encoding.SCALED_DOUBLES, integers, Buffer.EMPTY, divisor, 0);
            }
        }
        if (!vector.type().equals(Type.REAL)) {
            return copyWords(vector, integers);
        }
        for (int row = 0; row < rowCount; row++) {
            integers.setLong(row, Float.floatToIntBits((float) vector.getDouble(row)));
        }
        return new IntegerForm(Encoding.FLOATS, integers, Buffer.EMPTY, 0, 0);
    }

    /** Returns whether each value is, bit for bit, an integer divided by {@code divisor}. */
    private static boolean tryScale(Vector vector, int rowCount, double divisor, Buffer integers) {
        for (int row = 0; row < rowCount; row++) {
            long integer = Math.round(vector.getDouble(row) * divisor);
            if (Double.doubleToRawLongBits(integer / divisor) != vector.getLong(row) && !vector.isNull(row)) {
                return false;
            }
            integers.setLong(row, integer);
        }
        return true;
    }

    private static IntegerForm convertWideIntegers(Vector vector, int rowCount, Buffer integers, MemoryContext memory) {
        Buffer pairs = memory.allocate(16L * rowCount);
        boolean fitsLong = true;
        for (int row = 0; row < rowCount; row++) {
            long low = vector.isNull(row) ? 0 : vector.getLow(row);
            long high = vector.isNull(row) ? 0 : vector.getHigh(row);
            pairs.setLong(2L * row, low);
            pairs.setLong(2L * row + 1, high);
            integers.setLong(row, low);
            fitsLong &= high == low >> 63;
        }
        if (!fitsLong) {
            integers.fill((byte) 0);
        }
        return new IntegerForm(fitsLong ? Encoding.INTEGERS : Encoding.WORD_PAIRS, integers, pairs, 0, 0);
    }

    private static IntegerForm convertStrings(Vector vector, int rowCount, Buffer integers, MemoryContext memory) {
        Buffer pairs = memory.allocate(16L * rowCount);
        for (int row = 0; row < rowCount; row++) {
            pairs.setLong(2L * row, vector.getStringAddress(row));
            pairs.setLong(2L * row + 1, vector.isNull(row) ? 0 : vector.getStringLength(row));
        }
        long byteCount = Strings.sumLengths(pairs, rowCount);
        // The empty string is always an entry, and a single row always gets a dictionary.
        int capacity = Math.min(MAX_ENTRY_COUNT, rowCount / MIN_ROWS_PER_ENTRY + 2);
        Dictionary dictionary = new Dictionary(memory, capacity, MAX_DICTIONARY_SIZE);
        if (vector.dictionary() == null
                ? tryIntern(pairs, rowCount, dictionary, integers)
                : tryTranslate(vector, rowCount, dictionary, integers)) {
            Buffer entries = sortEntries(dictionary, integers, rowCount, memory);
            return new IntegerForm(Encoding.DICTIONARY, integers, entries, dictionary.getSize(), byteCount);
        }
        for (int row = 0; row < rowCount; row++) {
            integers.setLong(row, pairs.getLong(2L * row + 1));
        }
        return new IntegerForm(Encoding.STRINGS, integers, pairs, 0, byteCount);
    }

    private static boolean tryIntern(Buffer strings, int rowCount, Dictionary dictionary, Buffer codes) {
        for (int row = 0; row < rowCount; row++) {
            int code = dictionary.intern(strings.getLong(2L * row), (int) strings.getLong(2L * row + 1));
            if (code == Dictionary.FULL) {
                return false;
            }
            codes.setLong(row, code);
        }
        return true;
    }

    /** Like {@link #tryIntern}, but it interns each code of the dictionary-encoded {@code vector} once. */
    private static boolean tryTranslate(Vector vector, int rowCount, Dictionary dictionary, Buffer codes) {
        Dictionary source = requireNonNull(vector.dictionary());
        int[] translations = new int[source.getSize()];
        Arrays.fill(translations, Dictionary.FULL);
        for (int row = 0; row < rowCount; row++) {
            int sourceCode = vector.isNull(row) ? 0 : (int) vector.getLong(row);
            if (translations[sourceCode] == Dictionary.FULL) {
                translations[sourceCode] =
                        dictionary.intern(source.getAddress(sourceCode), source.getLength(sourceCode));
                if (translations[sourceCode] == Dictionary.FULL) {
                    return false;
                }
            }
            codes.setLong(row, translations[sourceCode]);
        }
        return true;
    }

    /** Returns the strings of {@code dictionary} in ascending order, and replaces {@code codes} by their ranks. */
    private static Buffer sortEntries(Dictionary dictionary, Buffer codes, int rowCount, MemoryContext memory) {
        int[] sortedCodes = IntStream.range(0, dictionary.getSize())
                .boxed()
                .sorted((left, right) -> Strings.compare(
                        dictionary.getAddress(left),
                        dictionary.getLength(left),
                        dictionary.getAddress(right),
                        dictionary.getLength(right)))
                .mapToInt(Integer::intValue)
                .toArray();
        char[] ranks = new char[sortedCodes.length];
        for (int rank = 0; rank < ranks.length; rank++) {
            ranks[sortedCodes[rank]] = (char) rank;
        }
        new CodeMap(ranks, true, false).replaceIndexes(codes.address(), rowCount);
        Buffer entries = memory.allocate(16L * ranks.length);
        Gather.gatherValues(2, dictionary.asVector(Type.VARBINARY).values(), sortedCodes, ranks.length, entries, 0);
        return entries;
    }
}
