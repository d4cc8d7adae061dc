package dev.zaffre.columnar;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.ByteArena;
import dev.zaffre.memory.MemoryContext;

/**
 * An append-only set of distinct strings, numbered from 0. Code 0 is the empty string. A code never changes its meaning,
 * and the operator that emits a dictionary keeps it alive until its task ends. Consumers may therefore keep codes and
 * string addresses, and may cache what they compute for a code by the dictionary's identity. Thread-safe.
 */
public final class Dictionary {
    /** The largest capacity; every code fits in 16 bits. */
    public static final int MAX_CAPACITY = 1 << 16;
    /** What {@link #intern} returns when the dictionary is full. */
    public static final int FULL = -1;

    private final int capacity;
    private final long maxByteCount;
    private final Buffer strings;
    private final Buffer hashes;

    /** Open addressing; each slot holds a code plus one. */
    @GuardedBy("this")
    private final Buffer slots;

    @GuardedBy("this")
    private final ByteArena bytes;

    private volatile int size;
    private volatile boolean hasOverflowed;

    /** Creates a dictionary for {@code capacity} strings, the empty one included, of {@code maxByteCount} in all. */
    public Dictionary(MemoryContext memory, int capacity, long maxByteCount) {
        if (capacity < 1 || capacity > MAX_CAPACITY) {
            throw new IllegalArgumentException("capacity " + capacity + " is not between 1 and " + MAX_CAPACITY);
        }
        this.capacity = capacity;
        this.maxByteCount = maxByteCount;
        strings = memory.allocate(16L * capacity);
        hashes = memory.allocate(8L * capacity);
        slots = memory.allocateZeroed(4L * Integer.highestOneBit(4 * capacity - 1));
        bytes = new ByteArena(memory);
        intern(Strings.EMPTY_ADDRESS, 0);
    }

    /** Returns the code of a string, which is added if it is new, or {@link #FULL}. */
    public synchronized int intern(long address, int length) {
        long hash = Strings.hash(address, length);
        long slot = findSlot(hash, address, length);
        if (slots.getInt(slot) != 0) {
            return slots.getInt(slot) - 1;
        }
        int code = size;
        if (code == capacity || bytes.getAllocatedBytes() + length > maxByteCount) {
            hasOverflowed = true;
            return FULL;
        }
        long copyAddress = bytes.allocate(length);
        Strings.copy(address, copyAddress, length);
        strings.setLong(2L * code, copyAddress);
        strings.setLong(2L * code + 1, length);
        hashes.setLong(code, hash);
        slots.setInt(slot, code + 1);
        size = code + 1;
        return code;
    }

    /** Returns the code of a string, or -1 if it has none. */
    public synchronized int findCode(long address, int length) {
        return slots.getInt(findSlot(Strings.hash(address, length), address, length)) - 1;
    }

    /** Returns the number of strings. It is above every code that the caller has seen, and may grow at any time. */
    public int getSize() {
        return size;
    }

    /** Returns whether a string has not fitted. */
    public boolean hasOverflowed() {
        return hasOverflowed;
    }

    public long getAddress(long code) {
        return strings.getLong(2 * code);
    }

    public int getLength(long code) {
        return (int) strings.getLong(2 * code + 1);
    }

    /** Returns {@link Strings#hash} of the string. */
    public long getHash(long code) {
        return hashes.getLong(code);
    }

    /** Returns the strings as a flat vector of {@link #getSize} rows, indexed by code. */
    public Vector asVector(Type type) {
        return new Vector(type, strings, null, null);
    }

    /** Returns the slot of a string, or the empty slot where it belongs. */
    @GuardedBy("this")
    private long findSlot(long hash, long address, int length) {
        long slotMask = slots.size() / 4 - 1;
        long slot = hash & slotMask;
        for (; slots.getInt(slot) != 0; slot = (slot + 1) & slotMask) {
            int code = slots.getInt(slot) - 1;
            if (getHash(code) == hash
                    && getLength(code) == length
                    && Strings.areEqual(getAddress(code), address, length)) {
                break;
            }
        }
        return slot;
    }
}
