package dev.zaffre.table.backup;

import com.google.common.collect.Lists;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.consensus.VoterGroup;
import dev.zaffre.table.backup.BackupMessages.Summary;
import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAccumulator;
import org.jspecify.annotations.Nullable;

/** Applies {@code --keep} after the backup {@code latest}. Its methods block. */
final class BackupRetention {
    private record Backup(String name, @Nullable BackupOrigin origin) {
        boolean precedes(long millis) {
            return name.compareTo(BackupWriter.NAME_FORMAT.format(Instant.ofEpochMilli(millis))) < 0;
        }

        /** Returns whether the cluster that has written {@code other} continues this backup, and does not know itself to be a later copy. */
        boolean mayBelongTo(Backup other) {
            return origin != null
                    && other.origin != null
                    && name.compareTo(other.name) < 0
                    && !precedes(other.origin.copyMillis())
                    && other.origin.continuesHistoryOf(origin);
        }
    }

    private final BackupRepository repository;
    private final Summary latest;
    private final List<String> deletedNames = new ArrayList<>();
    private final List<String> warnings = new ArrayList<>();

    BackupRetention(BackupRepository repository, Summary latest) {
        this.repository = repository;
        this.latest = latest;
    }

    List<String> getDeletedNames() {
        return deletedNames;
    }

    List<String> getWarnings() {
        return warnings;
    }

    /** The backups of other clusters stay, so that a scheduled backup of an empty replacement or of a copy cannot displace them. */
    void deleteOldBackups(int keptCount, BackupOrigin origin, VoterGroup group) throws IOException {
        try (RepositoryLock lock =
                RepositoryLock.acquireLock(repository, RepositoryLock.Kind.DELETION, InstantSource.system())) {
            List<String> earlierNames = listEarlierNames(origin, group);
            for (String name : earlierNames.subList(0, Math.max(0, earlierNames.size() + 1 - keptCount))) {
                lock.requireHeld();
                repository.deleteRoot(name);
                deletedNames.add(name);
            }
            deleteUnreferencedObjects(lock);
        } catch (ZaffreException e) {
            warnings.add("The old backups are not all deleted. " + e.getMessage());
        }
    }

    private void deleteUnreferencedObjects(RepositoryLock lock) throws IOException {
        try {
            ParallelTasks.runAll(listUnreferencedPaths(), ParallelTasks.SMALL_OBJECT_THREAD_COUNT, path -> {
                lock.requireHeld();
                repository.store().deleteObject(repository.resolvePath(path));
            });
        } finally {
            // A late request would delete an object that the next backup has verified or written again.
            if (repository.store().hasUnconfirmedDeletion()) {
                lock.keepUntilExpiry();
                warnings.add(
                        "A request to delete an object had no response, so backups and restores of %s wait for up to %d minutes"
                                .formatted(repository.location(), RepositoryLock.EXPIRY.toMinutes()));
            }
        }
    }

    private List<String> listEarlierNames(BackupOrigin origin, VoterGroup group) {
        // A coordinator that has joined a copy learns of the copying from the backups of the others.
        LongAccumulator copyMillis = new LongAccumulator(Math::max, origin.copyMillis());
        List<Backup> ownHistory = new ArrayList<>();
        List<Backup> otherHistories = new ArrayList<>();
        var _ = repository.visitRoots(root -> {
            Backup backup = new Backup(root.summary().name(), root.origin());
            if (root.summary().clusterId() != latest.clusterId()) {
                return;
            }
            if (backup.origin() != null && !backup.origin().position().isInHistoryOf(group)) {
                otherHistories.add(backup);
            } else if (backup.name().compareTo(latest.name()) < 0) {
                ownHistory.add(backup);
                copyMillis.accumulate(
                        backup.origin() == null ? 0 : backup.origin().copyMillis());
            }
        });
        List<String> ownNames = new ArrayList<>();
        List<String> otherNames = new ArrayList<>(Lists.transform(otherHistories, Backup::name));
        for (Backup backup : ownHistory) {
            boolean isShared =
                    backup.precedes(copyMillis.get()) || otherHistories.stream().anyMatch(backup::mayBelongTo);
            (isShared ? otherNames : ownNames).add(backup.name());
        }
        if (!otherNames.isEmpty()) {
            warnings.add(
                    "%d backups up to %s stay, because they belong to another copy or an abandoned history of this cluster, or precede the copying or the move of its directory"
                            .formatted(otherNames.size(), Collections.max(otherNames)));
        }
        // A root that was copied to another name still has that of its original. It does not count, and stays.
        return repository.listBackupNames().stream()
                .filter(Set.copyOf(ownNames)::contains)
                .toList();
    }

    /** Throws unless it knows what every backup refers to. */
    private Set<String> listUnreferencedPaths() {
        Set<String> paths = repository.listSharedPaths();
        List<String> names = new ArrayList<>();
        List<String> failures = repository.visitRoots(root -> {
            names.add(root.summary().name());
            root.blobIds().forEach(blobId -> paths.remove(BackupRepository.getBlobPath(blobId)));
            for (long fileId : root.fileIds()) {
                paths.remove(BackupRepository.getDataPath(fileId));
                paths.remove(BackupRepository.getIndexPath(fileId));
            }
        });
        if (!failures.isEmpty()) {
            throw new ZaffreException(
                    ErrorCode.DATA_CORRUPT,
                    failures.getFirst() + ". It may need any file, so all stay until it is repaired or deleted");
        }
        if (!names.contains(latest.name())) {
            throw new ZaffreException(
                    ErrorCode.DATA_UNAVAILABLE, repository.location() + " does not list the backup " + latest.name());
        }
        return paths;
    }
}
