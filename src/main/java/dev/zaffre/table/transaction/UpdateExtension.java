package dev.zaffre.table.transaction;

import java.io.IOException;

/** Adds entries to each update of a change, before the attempt to commit it. */
public interface UpdateExtension {
    /** Runs {@code releaseLocks} before any slow work, so that other changes can commit meanwhile. */
    void extendUpdate(CatalogUpdate update, Runnable releaseLocks) throws IOException;
}
