package dev.zaffre.table.transaction;

import dev.zaffre.table.metadata.TableSet;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * What one statement changes, once its files are stored. It is applied again whenever an entry that it has read or written changes
 * before the commit, so it has no side effect.
 */
public interface Operation {
    /** {@code update} is based on {@code tables}, which include the earlier operations of the transaction. It throws to refuse. */
    void applyTo(TableSet tables, CatalogUpdate update) throws IOException;

    /** Returns an operation that is cheaper than this one followed by {@code next}, and equivalent, if there is one. */
    default @Nullable Operation mergeWith(Operation next) {
        return null;
    }
}
