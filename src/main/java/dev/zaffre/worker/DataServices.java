package dev.zaffre.worker;

import dev.zaffre.broadcast.ImageStore;
import dev.zaffre.lookup.LookupService;
import dev.zaffre.storage.WorkerStorage;

/** The sources of data that a worker's tasks read. */
record DataServices(WorkerStorage storage, ImageStore images, LookupService lookups) {}
