package dev.zaffre.table.transaction;

import dev.zaffre.table.catalog.TableSet;

/**
 * Bounds the dropped definitions that a transaction keeps on the heap, through the versions of the catalog that its statements read.
 *
 * @param firstDroppedByteCount the {@link TableSet#getDroppedByteCount} at its first write
 * @param maxByteCount the definitions of all those versions together
 */
record RetainedDefinitions(long firstDroppedByteCount, long maxByteCount) {
    static RetainedDefinitions ofVersion(TableSet tables) {
        return new RetainedDefinitions(tables.getDroppedByteCount(), 0).addVersion(tables);
    }

    RetainedDefinitions addVersion(TableSet tables) {
        return new RetainedDefinitions(
                firstDroppedByteCount, tables.getUsage().byteCount() + countDroppedBytes(tables));
    }

    long estimateBytes(TableSet current) {
        return Math.min(maxByteCount, countDroppedBytes(current));
    }

    private long countDroppedBytes(TableSet later) {
        return later.getDroppedByteCount() - firstDroppedByteCount;
    }
}
