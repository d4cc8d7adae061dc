package dev.zaffre.lookup.table;

import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.Strings;
import dev.zaffre.memory.MemoryContext;

/** Assigns dictionary codes to the short strings of one column until the dictionary is full. Thread-safe. */
final class StringInterner {
    private static final int CAPACITY = 8192;
    private static final int MAX_STRING_LENGTH = 128;

    private final Dictionary dictionary;
    /** Two candidate codes for each hash, which avoid the dictionary's lock. They are verified, so races are benign. */
    private final char[] codesByHash = new char[4 * CAPACITY];

    private volatile boolean isFull;

    StringInterner(MemoryContext memory) {
        dictionary = new Dictionary(memory, CAPACITY, 32L * CAPACITY);
    }

    Dictionary getDictionary() {
        return dictionary;
    }

    /** Returns the code of the string, or {@link Dictionary#FULL} if it gets none. */
    int internString(long address, int length) {
        if (length > MAX_STRING_LENGTH) {
            return Dictionary.FULL;
        }
        int index = (int) Strings.hash(address, length) & (codesByHash.length - 1);
        int code = codesByHash[index];
        return isCodeOf(code, address, length) ? code : internAfterCollision(index, address, length);
    }

    private int internAfterCollision(int index, long address, int length) {
        int code = codesByHash[index ^ 1];
        if (isCodeOf(code, address, length)) {
            return code;
        }
        if (isFull) {
            return Dictionary.FULL;
        }
        code = dictionary.intern(address, length);
        if (code == Dictionary.FULL) {
            isFull = true;
        } else {
            codesByHash[codesByHash[index] == 0 ? index : index ^ 1] = (char) code;
        }
        return code;
    }

    private boolean isCodeOf(int code, long address, int length) {
        return code < dictionary.getSize()
                && dictionary.getLength(code) == length
                && Strings.areEqual(dictionary.getAddress(code), address, length);
    }
}
