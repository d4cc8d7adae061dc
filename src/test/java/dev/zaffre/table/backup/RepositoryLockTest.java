package dev.zaffre.table.backup;

import static dev.zaffre.testing.QueryRows.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.storage.object.ObjectStores;
import dev.zaffre.table.backup.RepositoryLock.Kind;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RepositoryLockTest {
    @TempDir
    Path directory;

    private volatile Instant now = Instant.EPOCH;

    @Test
    void backupsExcludeDeletionsButNotEachOther() {
        try (RepositoryLock _ = acquireLock(Kind.BACKUP);
                RepositoryLock _ = acquireLock(Kind.BACKUP)) {
            assertFailure(ErrorCode.BUSY, () -> acquireLock(Kind.DELETION));
        }
        try (RepositoryLock _ = acquireLock(Kind.DELETION)) {
            assertFailure(ErrorCode.BUSY, () -> acquireLock(Kind.BACKUP));
        }
        assertThat(directory.resolve("locks")).isEmptyDirectory();
    }

    @Test
    void aPausedHolderGivesUpBeforeItsLockExpires() {
        try (RepositoryLock paused = acquireLock(Kind.BACKUP)) {
            paused.requireHeld();
            now = now.plus(RepositoryLock.EXPIRY.minusMinutes(1));
            assertFailure(ErrorCode.BUSY, paused::requireHeld);
            assertFailure(ErrorCode.BUSY, () -> acquireLock(Kind.DELETION));

            now = now.plusSeconds(60);

            acquireLock(Kind.DELETION).close();
            assertThat(directory.resolve("locks")).isEmptyDirectory();
        }
    }

    private RepositoryLock acquireLock(Kind kind) {
        BackupRepository repository =
                new BackupRepository(new ObjectStores(Configuration.DEFAULTS), directory.toString());
        return RepositoryLock.acquireLock(repository, kind, () -> now);
    }
}
