package dev.zaffre.table.catalog;

import java.util.concurrent.CompletableFuture;

/** Runs on every reachable coordinator before a change publishes new table versions, whose files are already durable. */
public interface VersionPreparer {
    /**
     * The change waits for the returned future, for a limited time, and is published also if that fails. It may still be
     * aborted afterwards. {@code proposed} has all tables as they will be. The caller closes it when the future completes;
     * until then, scans of every other snapshot can name its versions too.
     */
    CompletableFuture<?> prepareVersions(TableSnapshot proposed);
}
