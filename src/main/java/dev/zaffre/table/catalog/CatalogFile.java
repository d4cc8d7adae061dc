package dev.zaffre.table.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.consensus.CatalogService;
import dev.zaffre.consensus.CatalogVersion;
import dev.zaffre.consensus.DiskOrigin;
import dev.zaffre.consensus.GroupId;
import dev.zaffre.consensus.LegacyVersion;
import dev.zaffre.consensus.StoredGroup;
import dev.zaffre.consensus.VoterLog;
import dev.zaffre.storage.file.MetadataCodec;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.table.replica.GarbageCollector;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The catalog on one node's disk. One file has the group and the snapshot of its log, and a second one the later state of
 * that log, so a commit writes only the second. A missing second file is a lost log, and never an empty one. The first group atomically replaces a {@link LegacyCatalog}, so a node is
 * either migrated or not, and an earlier release refuses to open a migrated one. One thread writes at a time.
 */
public final class CatalogFile implements CatalogService.GroupFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(CatalogFile.class);

    /**
     * The upper bits of the id of a snapshot that always has a log file. The release of cluster version 10 deletes that file after
     * each snapshot, and reads no further component, so only the id can tell the two apart.
     */
    private static final long LOG_REQUIRED_TAG = 0x4c4f47L;

    private static final int RANDOM_ID_BIT_COUNT = 40;

    private final StorageDirectory directory;

    /** What this process has last written to the first file. */
    private @Nullable Snapshot lastSnapshot;

    /** Whether the {@link OriginMarker} was written for these files. */
    private boolean isMarkedAsOriginal;

    /** The committed version in the snapshot of a log whose later entries are lost. */
    private @Nullable CatalogVersion salvagedVersion;

    /** Whether the first file may have a log and the {@link #LOG_REQUIRED_TAG}. */
    private boolean requiresLog;

    /** By name, the checksum of each file as this process has last read or written it. A new instance after each write. */
    private volatile Map<String, HashCode> checksumsByName = Map.of();

    private volatile boolean isWriting;
    private final AtomicBoolean isDamaged = new AtomicBoolean();

    /** Whether every file of the directory was stored by this process, which has not joined a cluster with commits yet. */
    private boolean isNewNode;

    /** {@code snapshotId} is random, so that a {@link Log} never applies to another file. */
    private record Snapshot(long snapshotId, StoredGroup stored) {}

    private record Log(long snapshotId, VoterLog log) {}

    public CatalogFile(StorageDirectory directory) {
        this.directory = directory;
    }

    /** Call it before the node can store a data file or a manifest. */
    public static CatalogFile openAtNodeStart(StorageDirectory directory) throws IOException {
        CatalogFile file = new CatalogFile(directory);
        file.isNewNode =
                directory.listFileIds().isEmpty() && directory.listBlobIds().isEmpty();
        return file;
    }

    /** Throws if two nodes have the tables of different clusters, because neither may replace the other. */
    public static void requireSameCluster(
            Object node, @Nullable Long clusterId, Object otherNode, @Nullable Long otherClusterId) {
        if (clusterId != null && otherClusterId != null && !clusterId.equals(otherClusterId)) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION,
                    "%s has the tables of cluster %016x, but %s has those of cluster %016x."
                                    .formatted(otherNode, otherClusterId, node, clusterId)
                            + " Stop the nodes of the cluster to discard, and delete their tables/ directories.");
        }
    }

    public boolean hasCatalog() {
        return readLegacyCatalog() != null || readGroup() != null;
    }

    @Override
    public @Nullable StoredGroup readGroup() {
        byte[] bytes = directory.readBytes(StorageDirectory.CATALOG_NAME);
        Snapshot snapshot = bytes == null || LegacyCatalog.hasLegacyFormat(bytes)
                ? null
                : directory.readRecord(StorageDirectory.CATALOG_NAME, Snapshot.class);
        if (snapshot == null) {
            return null;
        }
        recordChecksum(StorageDirectory.CATALOG_NAME, requireNonNull(bytes));
        StoredGroup stored = snapshot.stored();
        isMarkedAsOriginal = readDiskOrigin().firstGroupId() != null;
        requiresLog = stored.log() != null && snapshot.snapshotId() >>> RANDOM_ID_BIT_COUNT == LOG_REQUIRED_TAG;
        if (stored.log() == null || (!requiresLog && !hasFile(StorageDirectory.CATALOG_LOG_NAME))) {
            return stored;
        }

        Log log = directory.readRecord(StorageDirectory.CATALOG_LOG_NAME, Log.class);
        if (log == null) {
            LOGGER.warn(
                    "{} is missing or damaged, so this node needs the log of the other voters",
                    directory.resolve(StorageDirectory.CATALOG_LOG_NAME));
            salvagedVersion = stored.computeSnapshotVersion();
            return new StoredGroup(stored.group(), null);
        }
        Optional.ofNullable(directory.readBytes(StorageDirectory.CATALOG_LOG_NAME))
                .ifPresent(logBytes -> recordChecksum(StorageDirectory.CATALOG_LOG_NAME, logBytes));
        return log.snapshotId() == snapshot.snapshotId()
                ? new StoredGroup(stored.group(), log.log().withSnapshotOf(stored.log()))
                : stored;
    }

    @Override
    public @Nullable CatalogVersion findSalvagedVersion() {
        return salvagedVersion;
    }

    @Override
    public DiskOrigin readDiskOrigin() {
        return new OriginMarker(directory).readOrigin();
    }

    @Override
    public void markAsOriginal(GroupId groupId) {
        if (!isMarkedAsOriginal) {
            isMarkedAsOriginal = true;
            new OriginMarker(directory).markAsOriginal(groupId);
        }
    }

    public @Nullable LegacyCatalog readLegacyCatalog() {
        return LegacyCatalog.readCatalog(directory);
    }

    @Override
    public @Nullable LegacyVersion readLegacyVersion() {
        LegacyCatalog catalog = readLegacyCatalog();
        return catalog == null ? null : new LegacyVersion(catalog.clusterId(), catalog.generation());
    }

    /** Returns whether a file was deleted or changed by another program or by the disk. The next write then replaces both. Thread-safe. */
    @SuppressWarnings("ReferenceEquality") // A write may have ended meanwhile.
    public boolean detectDamage() {
        Map<String, HashCode> expected = checksumsByName;
        expected.forEach((name, checksum) -> {
            byte[] bytes = directory.readBytes(name);
            if ((bytes == null || !computeChecksum(bytes).equals(checksum))
                    && !isWriting
                    && expected == checksumsByName
                    && !isDamaged.getAndSet(true)) {
                LOGGER.warn("{} is missing or damaged, and is written again", directory.resolve(name));
            }
        });
        return isDamaged.get();
    }

    @Override
    public void writeGroup(StoredGroup stored) throws IOException {
        isWriting = true;
        try {
            writeFiles(stored, isDamaged.getAndSet(false));
        } finally {
            isWriting = false;
        }
    }

    private void writeFiles(StoredGroup stored, boolean hasDamage) throws IOException {
        Snapshot last = lastSnapshot;
        VoterLog lastLog = last == null ? null : last.stored().log();
        if (!hasDamage
                && last != null
                && lastLog != null
                && stored.log() != null
                && last.stored().group().equals(stored.group())
                && stored.log().hasSnapshotOf(lastLog)
                && hasFile(StorageDirectory.CATALOG_NAME)) {
            writeRecord(
                    StorageDirectory.CATALOG_LOG_NAME,
                    new Log(last.snapshotId(), stored.log().removeSnapshot()));
            return;
        }
        GroupId id = stored.group().id();
        // The first epoch has every confirmed change of format 3, so it continues that history.
        if (isNewNode || (last == null && id.epoch() == 1 && readLegacyCatalog() instanceof Format3Catalog)) {
            recordHistory(id.historyId());
            isNewNode &= id.isProvisional();
        }
        Snapshot snapshot = new Snapshot(
                LOG_REQUIRED_TAG << RANDOM_ID_BIT_COUNT
                        | ThreadLocalRandom.current().nextLong(1L << RANDOM_ID_BIT_COUNT),
                stored);
        // A write that fails may have replaced the file.
        lastSnapshot = null;
        if (stored.log() == null) {
            writeRecord(StorageDirectory.CATALOG_NAME, snapshot);
            requiresLog = false;
            checksumsByName = Map.copyOf(Maps.filterKeys(checksumsByName, StorageDirectory.CATALOG_NAME::equals));
            Files.deleteIfExists(directory.resolve(StorageDirectory.CATALOG_LOG_NAME));
        } else {
            writeSnapshot(snapshot, new Log(snapshot.snapshotId(), stored.log().removeSnapshot()), hasDamage);
        }
        lastSnapshot = snapshot;
    }

    private void writeSnapshot(Snapshot snapshot, Log log, boolean hasDamage) throws IOException {
        // A crash between the two files must neither lose the log, nor hide its loss. The log of another snapshot
        // counts as empty.
        if (!requiresLog && !hasFile(StorageDirectory.CATALOG_LOG_NAME)) {
            writeRecord(StorageDirectory.CATALOG_LOG_NAME, log);
        }
        requiresLog = true;
        writeRecord(StorageDirectory.CATALOG_NAME, snapshot);
        if (hasDamage
                || !checksumsByName.containsKey(StorageDirectory.CATALOG_LOG_NAME)
                || !hasFile(StorageDirectory.CATALOG_LOG_NAME)) {
            writeRecord(StorageDirectory.CATALOG_LOG_NAME, log);
        }
    }

    @Override
    public void retainFiles() throws IOException {
        recordHistory(ThreadLocalRandom.current().nextLong());
    }

    /** Renames the files of a stopped node, if it has any, so that the node adopts the catalog of the cluster that it joins. */
    public void archiveFile() throws IOException {
        for (String name : List.of(StorageDirectory.CATALOG_NAME, StorageDirectory.CATALOG_LOG_NAME)) {
            if (Files.exists(directory.resolve(name))) {
                Files.move(directory.resolve(name), directory.resolve(name + ".old"), StandardCopyOption.ATOMIC_MOVE);
            }
        }
    }

    private void writeRecord(String name, Record value) throws IOException {
        byte[] bytes = MetadataCodec.encode(value);
        // Only a commit can free a disk that an earlier release, or another program, has filled.
        if (directory.getFreeBytes() < bytes.length) {
            GarbageCollector.evictHistories(directory);
        }
        try {
            directory.writeBytes(name, bytes);
        } catch (FileSystemException _) {
            // A lack of inodes shows only when a file is created.
            GarbageCollector.evictHistories(directory);
            directory.writeBytes(name, bytes);
        }
        recordChecksum(name, bytes);
        directory.reserveInodes();
    }

    private boolean hasFile(String name) {
        return !Files.notExists(directory.resolve(name));
    }

    private void recordChecksum(String name, byte[] bytes) {
        checksumsByName = ImmutableMap.<String, HashCode>builder()
                .putAll(checksumsByName)
                .put(name, computeChecksum(bytes))
                .buildKeepingLast();
    }

    private static HashCode computeChecksum(byte[] bytes) {
        return Hashing.murmur3_128().hashBytes(bytes);
    }

    private void recordHistory(long historyId) throws IOException {
        GarbageCollector.ofDataFiles(directory).recordHistory(historyId, Set.of());
        GarbageCollector.ofBlobs(directory).recordHistory(historyId, Set.of());
    }
}
