package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import org.jspecify.annotations.Nullable;

/** Gives codes to the strings that an expression has as results, so that later operators need not hash or compare them. */
final class ResultDictionary {
    private static final int MIN_CAPACITY = 1 << 10;
    private static final long BYTES_PER_VALUE = 64;

    private final MemoryContext dictionaryMemory;
    private final ScratchVector codeScratch;
    private @Nullable Dictionary dictionary;

    /** {@code dictionaryMemory} must outlive the task; see {@link Dictionary}. */
    ResultDictionary(MemoryContext memory, MemoryContext dictionaryMemory) {
        this.dictionaryMemory = dictionaryMemory;
        codeScratch = new ScratchVector(Type.BIGINT, memory);
    }

    /** Returns {@code strings} as codes that are valid until the next call, or unchanged if the dictionary is full. The
     * first call sizes it for a result of each of {@code inputValueCount} values.
     */
    Vector encodeStrings(Vector strings, int rowCount, int inputValueCount) {
        if (dictionary == null) {
            int capacity = Math.min(inputValueCount + MIN_CAPACITY, Dictionary.MAX_CAPACITY);
            dictionary = new Dictionary(dictionaryMemory, capacity, BYTES_PER_VALUE * capacity);
        }
        Buffer codes = codeScratch.prepareValues(rowCount);
        for (int row = 0; row < rowCount; row++) {
            int code = dictionary.intern(strings.getStringAddress(row), strings.getStringLength(row));
            if (code == Dictionary.FULL) {
                return strings;
            }
            codes.setLong(row, code);
        }
        return new Vector(strings.type(), codes, strings.nulls(), dictionary);
    }
}
