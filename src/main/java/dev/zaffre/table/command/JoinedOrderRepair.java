package dev.zaffre.table.command;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import dev.zaffre.table.catalog.PendingTables;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.catalog.ViewCoverage;
import dev.zaffre.table.coverage.CoverageUnit;
import dev.zaffre.table.metadata.FileDistribution;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.PartIndex;
import dev.zaffre.table.metadata.TableProperties;
import dev.zaffre.table.view.ViewMaintenance;
import dev.zaffre.table.write.JoinedOrderProbe;
import dev.zaffre.table.write.WriteJob;
import dev.zaffre.table.write.WriteServices;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sorts the files of tables and views with a cluster_join again once many of their dimension rows have changed. Each change of the
 * dimension starts a pass from the last partition, so the little time that it has goes to the rows that most queries read. One thread of
 * one coordinator runs it. See journal/joined-order-repair.md.
 */
public final class JoinedOrderRepair {
    private static final Logger LOGGER = LoggerFactory.getLogger(JoinedOrderRepair.class);

    /** The pause after a rewrite is this many times its duration. Each rewritten file is read cold, and copied by the next backup. */
    private static final int IDLE_FACTOR = 49;

    private static final int MAX_PROBE_COUNT_PER_ROUND = 16;

    /** The work that is left for one version of a table's dimension. */
    private static final class Pass {
        /** The file ids of each partition that is not probed yet. */
        final Deque<LongList> partitions = new ArrayDeque<>();

        /** The remaining files of a partition whose sample was outdated. */
        final Deque<Long> suspectedIds = new ArrayDeque<>();

        String dimensionVersion = "";
    }

    private final WriteServices services;
    private final Supplier<WriteJob> createJob;
    private final TableMaintenance tableMaintenance;
    private final ViewMaintenance viewMaintenance;
    private final Map<String, Pass> passesByName = new HashMap<>();

    JoinedOrderRepair(
            WriteServices services,
            Supplier<WriteJob> createJob,
            TableMaintenance tableMaintenance,
            ViewMaintenance viewMaintenance) {
        this.services = services;
        this.createJob = createJob;
        this.tableMaintenance = tableMaintenance;
        this.viewMaintenance = viewMaintenance;
    }

    /** Runs a round at most every {@code interval} while {@code isResponsible}, until the thread is interrupted. */
    public void runRounds(Duration interval, BooleanSupplier isResponsible) {
        PendingTables changedTables = services.locations().followTables();
        try {
            while (true) {
                Thread.sleep(interval);
                changedTables.visitTables((_, table) -> {
                    if (table.getManifest().properties().clusterJoin() != null) {
                        passesByName.putIfAbsent(table.getManifest().schema().name(), new Pass());
                    }
                    return true;
                });
                passesByName
                        .keySet()
                        .removeIf(name ->
                                services.pins().getCurrent().findTable(name).isEmpty());
                for (Map.Entry<String, Pass> entry : passesByName.entrySet()) {
                    if (isResponsible.getAsBoolean()) {
                        Thread.sleep(
                                repairTable(entry.getKey(), entry.getValue()).multipliedBy(IDLE_FACTOR));
                    }
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns the time that it has spent on rewrites. A file that fails is left to a later pass. */
    private Duration repairTable(String name, Pass pass) {
        Stopwatch rewriteTime = Stopwatch.createUnstarted();
        try (TableSnapshot snapshot = new TableSnapshot(services.pins(), null)) {
            TableSet tables = snapshot.getTables();
            TableVersion table = tables.getReadableTable(name);
            List<Manifest.Entry> files = findOutdatedFiles(tables, table, pass);
            if (!files.isEmpty()) {
                rewriteTime.start();
                sortFiles(tables, table, files);
            }
        } catch (IOException | RuntimeException e) {
            LOGGER.info("Cannot restore the cluster_join order of {} now: {}", name, e.toString());
        }
        return rewriteTime.elapsed();
    }

    /** Returns about one file for each worker at most. */
    private List<Manifest.Entry> findOutdatedFiles(TableSet tables, TableVersion table, Pass pass) {
        TableProperties.ClusterJoin join = table.getManifest().properties().clusterJoin();
        TableVersion dimension =
                join == null ? null : tables.findTable(join.tableName()).orElse(null);
        if (join == null || dimension == null) {
            return List.of();
        }
        String version = dimension.getManifest().schema().version();
        if (!version.equals(pass.dimensionVersion) && !version.equals(join.version())) {
            pass.dimensionVersion = version;
            pass.partitions.clear();
            listPartitions(table).forEach(pass.partitions::addFirst);
        }
        JoinedOrderProbe probe = new JoinedOrderProbe(createJob.get(), services, tables, table, join);
        for (int count = 0;
                count < MAX_PROBE_COUNT_PER_ROUND && pass.suspectedIds.isEmpty() && !pass.partitions.isEmpty();
                count++) {
            LongList fileIds = pass.partitions.removeFirst();
            long sampleId = fileIds.getLong(ThreadLocalRandom.current().nextInt(fileIds.size()));
            if (findFile(table, sampleId).anyMatch(probe::isOutdated)) {
                pass.suspectedIds.addAll(fileIds);
            }
        }
        List<Manifest.Entry> files = new ArrayList<>();
        while (!pass.suspectedIds.isEmpty()
                && files.size() < tables.getState().workerIds().size()) {
            findFile(table, pass.suspectedIds.removeFirst())
                    .filter(probe::isOutdated)
                    .forEach(files::add);
        }
        return files;
    }

    /** A view's files belong to units, so their whole units are rewritten. */
    private void sortFiles(TableSet tables, TableVersion table, List<Manifest.Entry> files) throws IOException {
        ViewCoverage view = tables.findView(table.getManifest().schema().name());
        if (view == null) {
            tableMaintenance.sortFiles(tables, table, files);
            return;
        }
        List<Long> fileIds = Lists.transform(files, Manifest.Entry::fileId);
        List<CoverageUnit> units = view.getIntactUnits().stream()
                .filter(unit -> unit.stateFiles().stream()
                        .anyMatch(set -> fileIds.stream().anyMatch(set::contains)))
                .toList();
        viewMaintenance.rewriteUnits(view.getName(), units);
    }

    /** Returns the ids of the sortable files of each partition, in the order of their values. */
    private static List<LongList> listPartitions(TableVersion table) {
        Map<String, LongList> fileIdsByPartition = new TreeMap<>(FileDistribution.PARTITION_ORDER);
        for (PartIndex part : table.getIndex().getParts()) {
            for (int index = 0; index < part.getFileCount(); index++) {
                if (JoinedOrderProbe.isSortable(
                        part.getDistribution(index),
                        part.countRows(index),
                        table.getManifest().properties())) {
                    fileIdsByPartition
                            .computeIfAbsent(
                                    Objects.requireNonNullElse(
                                            part.getDistribution(index).partition(), ""),
                                    _ -> new LongArrayList())
                            .add(part.getFileId(index));
                }
            }
        }
        return List.copyOf(fileIdsByPartition.values());
    }

    private static Stream<Manifest.Entry> findFile(TableVersion table, long fileId) {
        return Stream.ofNullable(table.getIndex().findEntry(fileId));
    }
}
