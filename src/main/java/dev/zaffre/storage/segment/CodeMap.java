package dev.zaffre.storage.segment;

import dev.zaffre.columnar.Dictionary;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.NativeMemory;
import java.util.function.IntFunction;

/**
 * The codes that the dictionary entries of one chunk have in a shared {@link Dictionary}.
 *
 * @param isComplete false if the shared dictionary was full
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
record CodeMap(char[] codes, boolean isComplete, boolean isIdentity) {
    private static final CodeMap INCOMPLETE = new CodeMap(new char[0], false, false);
    private static final CodeMap IDENTITY = new CodeMap(new char[0], true, true);

    static CodeMap intern(int entryCount, IntFunction<Buffer> getEntry, Dictionary dictionary) {
        char[] codes = new char[entryCount];
        boolean isIdentity = true;
        for (int index = 0; index < entryCount; index++) {
            Buffer entry = getEntry.apply(index);
            int code = dictionary.intern(entry.address(), (int) entry.size());
            if (code == Dictionary.FULL) {
                return INCOMPLETE;
            }
            codes[index] = (char) code;
            isIdentity &= code == index;
        }
        return isIdentity ? IDENTITY : new CodeMap(codes, true, false);
    }

    /** Replaces {@code count} entry indexes, which are longs at {@code address}, by their codes. */
    void replaceIndexes(long address, int count) {
        if (!isIdentity) {
            for (int index = 0; index < count; index++) {
                NativeMemory.setLong(address + 8L * index, codes[NativeMemory.getInt(address + 8L * index)]);
            }
        }
    }
}
