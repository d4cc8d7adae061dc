package dev.zaffre.table.transaction;

import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.transport.codec.RecordCodec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one statement changes, once its files are stored. It is applied again whenever an entry that it has read or written changes
 * before the commit, so it has no side effect.
 */
public interface Operation {
    /** That of COMMIT. */
    Operation NONE = (_, _) -> {};

    /** A key of an IN list takes about 77 bytes of heap, and 22 in its encoding. */
    long PLAN_BYTES_PER_ENCODED_BYTE = 4;

    /** {@code update} is based on {@code tables}, which include the earlier operations of the transaction. It throws to refuse. */
    void applyTo(TableSet tables, CatalogUpdate update) throws IOException;

    /** Returns an operation that is cheaper than this one followed by {@code next}, and equivalent, if there is one. */
    default @Nullable Operation mergeWith(Operation next) {
        return null;
    }

    /** Returns whether the operation only adds rows to one table. The order of such operations has no effect. */
    default boolean isAppend() {
        return false;
    }

    /** Returns the number of rows that the operation adds, or 0 unless it {@linkplain #isAppend is an append}. */
    default long countAppendedRows() {
        return 0;
    }

    /** Returns the heap that the operation retains of its statement's plan, apart from the entries that it writes. */
    default long estimateHeapBytes() {
        return 0;
    }

    static long estimatePlanBytes(Record planPart) {
        return PLAN_BYTES_PER_ENCODED_BYTE * RecordCodec.measureValue(planPart, Long.MAX_VALUE);
    }

    /** Returns equivalent operations that are cheaper to apply. An append joins the previous one of its table, also past those of others. */
    static List<Operation> mergeAll(List<Operation> operations) {
        List<Operation> merged = new ArrayList<>();
        for (Operation operation : operations) {
            int index = merged.size() - 1;
            Operation both = null;
            while (index >= 0
                    && (both = merged.get(index).mergeWith(operation)) == null
                    && operation.isAppend()
                    && merged.get(index).isAppend()) {
                index--;
            }
            if (both == null) {
                merged.add(operation);
            } else {
                merged.set(index, both);
            }
        }
        return merged;
    }
}
