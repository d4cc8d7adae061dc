package dev.zaffre.storage.scan;

import java.util.concurrent.ThreadLocalRandom;

/**
 * Adds up what recent scans have spent on each chunk for lack of a faster form, so that this form is created only once it would
 * have paid. A slot forgets its chunk when another needs it, and a race may lose an update; either only delays that moment.
 */
final class DemandTable {
    private static final int COST_BIT_COUNT = 16;
    private static final int COST_MASK = (1 << COST_BIT_COUNT) - 1;

    /** The high bits of a key's hash above its cost so far, in units of 2^-16. */
    private final int[] slots;

    DemandTable(long slotCount) {
        slots = new int[Integer.highestOneBit(Math.clamp(slotCount, 1 << 10, 1 << 22))];
    }

    /** Adds a {@code cost} from 0 to 1. Returns whether the total has reached 1, and then starts again from 0. */
    boolean addCost(ChunkKey key, double cost) {
        long hash = key.computeHash();

        int tag = (int) (hash >>> Integer.SIZE) & ~COST_MASK;
        int slot = chooseSlot((int) hash & (slots.length - 1), tag);
        int content = slots[slot];
        int total = ((content & ~COST_MASK) == tag ? content & COST_MASK : 0)
                + (int) Math.ceil(Math.scalb(cost, COST_BIT_COUNT));
        slots[slot] = total > COST_MASK ? 0 : tag | total;
        return total > COST_MASK;
    }

    /** A key has two slots. It replaces another at random, so that busy keys do not erase each other's cost forever. */
    private int chooseSlot(int first, int tag) {
        int second = first ^ 1;
        if ((slots[second] & ~COST_MASK) == tag) {
            return second;
        }
        boolean isFirstUsable = slots[first] == 0 || (slots[first] & ~COST_MASK) == tag;
        return isFirstUsable
                        || (slots[second] != 0 && ThreadLocalRandom.current().nextBoolean())
                ? first
                : second;
    }
}
