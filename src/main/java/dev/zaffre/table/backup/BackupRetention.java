package dev.zaffre.table.backup;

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

/** Applies {@code --keep} after the backup {@code latest}. Its methods block. */
final class BackupRetention {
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
            ParallelTasks.runAll(listUnreferencedPaths(), ParallelTasks.SMALL_OBJECT_THREAD_COUNT, path -> {
                lock.requireHeld();
                repository.store().deleteObject(repository.resolvePath(path));
            });
        } catch (ZaffreException e) {
            warnings.add("The old backups are not all deleted. " + e.getMessage());
        }
    }

    private List<String> listEarlierNames(BackupOrigin origin, VoterGroup group) {
        // A coordinator that has joined a copy learns of the copying from the backups of the others.
        LongAccumulator copyMillis = new LongAccumulator(Math::max, origin.copyMillis());
        List<String> ownNames = new ArrayList<>();
        List<String> otherNames = new ArrayList<>();
        var _ = repository.visitRoots(root -> {
            Summary backup = root.summary();
            if (backup.clusterId() == latest.clusterId() && backup.name().compareTo(latest.name()) < 0) {
                BackupOrigin earlier = root.origin();
                if (earlier != null && !earlier.position().isInHistoryOf(group)) {
                    otherNames.add(backup.name());
                } else {
                    ownNames.add(backup.name());
                    copyMillis.accumulate(earlier == null ? 0 : earlier.copyMillis());
                }
            }
        });
        String firstOwnName = BackupWriter.NAME_FORMAT.format(Instant.ofEpochMilli(copyMillis.get()));
        ownNames.stream().filter(name -> name.compareTo(firstOwnName) < 0).forEach(otherNames::add);
        ownNames.removeAll(Set.copyOf(otherNames));
        if (!otherNames.isEmpty()) {
            warnings.add(
                    "%d backups up to %s stay, because they are of another copy or an abandoned history of this cluster, or precede the copying of its directory"
                            .formatted(otherNames.size(), Collections.max(otherNames)));
        }
        return ownNames;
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
