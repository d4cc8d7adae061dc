package dev.zaffre.table.command;

import com.google.common.base.Stopwatch;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.table.catalog.CatalogChange;
import dev.zaffre.table.catalog.PendingTables;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.catalog.ReplicaLocations.Worker;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestIndex;
import dev.zaffre.table.metadata.ManifestRevision;
import dev.zaffre.table.metadata.TableProperties;
import dev.zaffre.table.transaction.RackPolicy;
import dev.zaffre.table.write.Compaction;
import dev.zaffre.table.write.DeltaMerge;
import dev.zaffre.table.write.FileRewrites;
import dev.zaffre.table.write.LayoutRewrite;
import dev.zaffre.table.write.TableCommits;
import dev.zaffre.table.write.WriteJob;
import dev.zaffre.table.write.WriteServices;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Runs the {@link Compaction} and the {@link DeltaMerge} of the changed tables in the background. A new version has the same rows as the previous one. */
public final class TableMaintenance {
    private static final Logger LOGGER = LoggerFactory.getLogger(TableMaintenance.class);

    /** The pause after a round is this many times its duration, which leaves most of a worker's core to queries. */
    private static final int IDLE_FACTOR = 3;

    /** A file whose rewrite failed is skipped for a time, so that it does not block the other files of its worker. */
    private final Cache<Long, Boolean> failedFileIds =
            CacheBuilder.newBuilder().expireAfterWrite(Duration.ofMinutes(1)).build();

    private final WriteServices services;
    private final ReplicaLocations replicaLocations;
    private final Supplier<WriteJob> createJob;
    private final TableCommits commits;

    /** Accepts the name of each table whose files a transaction relies on. */
    private final Predicate<String> isHeld;

    TableMaintenance(
            WriteServices services, Supplier<WriteJob> createJob, TableCommits commits, Predicate<String> isHeld) {
        this.isHeld = isHeld;
        this.services = services;
        this.createJob = createJob;
        this.commits = commits;
        replicaLocations = services.locations();
    }

    /** Runs a round at most every {@code interval} while {@code isResponsible}, until the thread is interrupted. */
    public void runRounds(Duration interval, BooleanSupplier isResponsible) {
        PendingTables pendingTables = replicaLocations.followTables();
        try {
            while (true) {
                Thread.sleep(interval);
                Stopwatch stopwatch = Stopwatch.createStarted();
                if (isResponsible.getAsBoolean()) {
                    pendingTables.visitTables(this::maintainTable);
                }
                Thread.sleep(stopwatch.elapsed().multipliedBy(IDLE_FACTOR).minus(interval));
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns whether the table needs nothing more until it changes. */
    private boolean maintainTable(TableSet tables, TableVersion table) {
        if (table.getView() != null) {
            return true;
        }
        if (isHeld.test(table.getManifest().schema().name())) {
            return false;
        }
        try {
            List<Manifest.Entry> candidates = Compaction.listCandidates(table.getIndex());
            List<Manifest.Entry> files = retainRewritable(tables, candidates);
            TableProperties properties = table.getManifest().properties();
            if (Compaction.isTailDue(files, table.getManifest())) {
                distributeFiles(tables, table, files);
                return false;
            }
            List<Manifest.Entry> merged =
                    properties.requiresShuffle() ? DeltaMerge.selectFiles(table.getIndex()) : List.of();
            if (!merged.isEmpty() && retainRewritable(tables, merged).size() == merged.size()) {
                distributeFiles(tables, table, merged);
                return false;
            }
            List<List<Manifest.Entry>> inputGroups = Compaction.selectInputs(files, properties);
            if (!inputGroups.isEmpty()) {
                rewriteFiles(table, writer -> writer.mergeFiles(tables, table, inputGroups));
            }
            return inputGroups.isEmpty() && merged.isEmpty() && files.size() == candidates.size();
        } catch (IOException | RuntimeException e) {
            boolean hasYielded = e instanceof ZaffreException failure && failure.getCode() == ErrorCode.WRITE_CONFLICT;
            LOGGER.atLevel(hasYielded ? Level.DEBUG : Level.WARN)
                    .log(
                            "Cannot compact table {} now: {}",
                            table.getManifest().schema().name(),
                            e.toString());
            return false;
        }
    }

    /** Ends at a conflict with another change, so that the next round selects the files again. */
    private void distributeFiles(TableSet tables, TableVersion table, List<Manifest.Entry> files) throws IOException {
        LayoutRewrite rewrite = new LayoutRewrite(
                createJob.get(),
                services,
                new TableCommits(commits.committer(), () -> beginChange(table)),
                tables,
                table,
                table.getManifest().properties());
        files.forEach(rewrite::addFile);
        try {
            boolean isCommitted;
            do {
                isCommitted = rewrite.rewriteBatch();
            } while (isCommitted && !rewrite.isComplete());
        } catch (ZaffreException e) {
            if (e.getCode() != ErrorCode.WRITE_CONFLICT) {
                files.forEach(file -> failedFileIds.put(file.fileId(), true));
            }
            throw e;
        }
    }

    /** Commits {@link FileRewrites#sortFiles}, unless a transaction relies on the table's files. Any thread may call it. */
    void sortFiles(TableSet tables, TableVersion table, List<Manifest.Entry> files) throws IOException {
        rewriteFiles(table, writer -> writer.sortFiles(tables, table, retainRewritable(tables, files)));
    }

    private void rewriteFiles(TableVersion table, Function<FileRewrites, List<FileRewrites.Rewrite>> runRewrites)
            throws IOException {
        try (CatalogChange change = beginChange(table)) {
            List<FileRewrites.Rewrite> rewrites = runRewrites.apply(new FileRewrites(createJob.get(), services));
            commits.committer()
                    .commitRevision(
                            change,
                            table.getManifest().schema().name(),
                            (latestTables, latest) ->
                                    replaceInputs(latest.getIndex(), rewrites, createRackPolicy(latestTables)));
        }
    }

    private CatalogChange beginChange(TableVersion table) {
        CatalogChange change = commits.beginChange().get();
        change.getReservations().yieldToStatements();
        change.addPrecondition(() -> {
            if (isHeld.test(table.getManifest().schema().name())) {
                throw new ZaffreException(ErrorCode.WRITE_CONFLICT, "a transaction has begun to remove rows");
            }
        });
        return change;
    }

    /** Leaves out the files whose rewrite could not be committed, because only one rack has space for it. */
    private List<Manifest.Entry> retainRewritable(TableSet tables, List<Manifest.Entry> files) {
        RackPolicy racks = createRackPolicy(tables);
        boolean hasOneRack = !files.isEmpty()
                && racks.isConfinedToOneRack(services.workerCalls().listEligibleWorkers(racks.drainedIds()).stream()
                        .filter(worker -> worker.report().availableBytes() > 0)
                        .map(Worker::id)
                        .toList());
        return files.stream()
                .filter(entry -> isReadable(entry) && !(hasOneRack && racks.spansRacks(entry.toAssignedFile())))
                .toList();
    }

    private RackPolicy createRackPolicy(TableSet tables) {
        return new RackPolicy(replicaLocations, tables.getState().drainedWorkerIds());
    }

    /** Discards a rewrite if another change has meanwhile removed or moved one of its inputs, or if it would lose a rack. */
    private ManifestRevision replaceInputs(ManifestIndex table, List<FileRewrites.Rewrite> rewrites, RackPolicy racks) {
        ManifestRevision revision = new ManifestRevision(table);
        for (FileRewrites.Rewrite rewrite : rewrites) {
            List<Manifest.Entry> inputs = rewrite.inputs();
            if (!inputs.stream().allMatch(input -> input.equals(table.findEntry(input.fileId())))) {
                continue;
            }
            if (rewrite.failure() != null) {
                inputs.forEach(input -> failedFileIds.put(input.fileId(), true));
                LOGGER.warn(
                        "Cannot rewrite {}: {}",
                        inputs.getLast().name(),
                        rewrite.failure().getMessage());
            } else if (racks.losesRack(inputs, rewrite.outputs())) {
                // Its refusal would fail the commit of the other rewrites too.
                inputs.stream()
                        .filter(input -> racks.spansRacks(input.toAssignedFile()))
                        .forEach(input -> failedFileIds.put(input.fileId(), true));
            } else {
                revision.replaceFiles(inputs, rewrite.outputs());
            }
        }
        return revision;
    }

    private boolean isReadable(Manifest.Entry entry) {
        return failedFileIds.getIfPresent(entry.fileId()) == null
                && replicaLocations
                        .getHolders(entry.fileId())
                        .contains(entry.workerIds().getFirst());
    }
}
