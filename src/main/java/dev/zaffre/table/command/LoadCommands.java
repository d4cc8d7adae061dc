package dev.zaffre.table.command;

import dev.zaffre.table.catalog.CatalogChange;
import dev.zaffre.table.load.FileAppender;
import dev.zaffre.table.load.LoadServices;
import dev.zaffre.table.load.SourceLoader;
import dev.zaffre.table.load.SyncScheduler;
import dev.zaffre.table.load.TableLoader;
import dev.zaffre.table.load.TableSynchronizer;
import dev.zaffre.table.metadata.ManifestCodec.BlobReader;
import dev.zaffre.table.transaction.RevisionCommitter;
import dev.zaffre.table.write.FileRewrites;
import dev.zaffre.table.write.WriteJob;
import dev.zaffre.table.write.WriteServices;
import java.time.InstantSource;
import java.util.function.Function;
import java.util.function.Supplier;

/** Connects the parts with which a coordinator loads files and synchronizes tables. Thread-safe. */
public final class LoadCommands {
    private final WriteServices services;
    private final LoadServices loadServices;
    private final RevisionCommitter committer;
    private final SyncScheduler scheduler;

    LoadCommands(
            WriteServices services,
            BlobReader blobs,
            RevisionCommitter committer,
            Supplier<WriteJob> createJob,
            Function<WriteJob, CatalogChange> beginChange) {
        this.services = services;
        this.committer = committer;
        loadServices = new LoadServices(services.workerCalls(), services.externalFiles(), blobs);
        scheduler = new SyncScheduler(loadServices, services.pins(), step -> {
            WriteJob job = createJob.get();
            try (CatalogChange change = beginChange.apply(job)) {
                step.runStep(createSynchronizer(job), change);
            }
        });
    }

    public SyncScheduler getScheduler() {
        return scheduler;
    }

    TableLoader createLoader(WriteJob job) {
        return new TableLoader(new SourceLoader(job, services), loadServices);
    }

    FileAppender createAppender(WriteJob job) {
        return new FileAppender(
                new SourceLoader(job, services),
                loadServices,
                new FileRewrites(job, services),
                committer,
                InstantSource.system());
    }

    TableSynchronizer createSynchronizer(WriteJob job) {
        return new TableSynchronizer(loadServices, new SourceLoader(job, services), committer);
    }
}
