package dev.zaffre.table.load;

import dev.zaffre.storage.external.ExternalFiles;
import dev.zaffre.table.metadata.ManifestCodec.BlobReader;
import dev.zaffre.table.transaction.WorkerCalls;

/** What all loads of one coordinator share. */
public record LoadServices(WorkerCalls workerCalls, ExternalFiles externalFiles, BlobReader blobs) {}
