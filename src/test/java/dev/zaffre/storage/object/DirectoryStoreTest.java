package dev.zaffre.storage.object;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryStoreTest {
    private final ObjectStore store = new DirectoryStore();

    @TempDir
    Path directory;

    @Test
    void aFailedStatIsNotAnAbsence() throws IOException {
        Path loop = directory.resolve("loop");
        String unreadable =
                Files.createSymbolicLink(loop, loop).resolve("backups").toString();

        assertThatThrownBy(() -> store.listObjects(unreadable)).hasMessageContaining("Cannot list");
        assertThatThrownBy(() -> store.hasObjects(unreadable)).hasMessageContaining("Cannot list");
        assertThatThrownBy(() -> store.findObject(unreadable)).hasMessageContaining("Cannot read");
    }

    @Test
    void nothingIsBelowAMissingDirectoryOrAFile() throws IOException {
        Files.createFile(directory.resolve("file"));
        for (String path : new String[] {"missing", "missing/child", "file/child"}) {
            String location = directory.resolve(path).toString();
            assertThat(store.listObjects(location)).isEmpty();
            assertThat(store.hasObjects(location)).isFalse();
            assertThat(store.findObject(location)).isEmpty();
        }
    }

    @Test
    void anUploadDoesNotCountBeforeItsCommit() {
        try (ObjectUpload upload = store.createUpload(directory + "/object")) {
            assertThat(store.hasObjects(directory.toString())).isFalse();
            var _ = upload.commit();
            assertThat(store.hasObjects(directory.toString())).isTrue();
        }
    }

    @Test
    void listsWhileOtherObjectsAreWrittenAndDeleted() {
        var _ = store.writeObject(directory + "/stable", new byte[1]);
        CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
            for (int index = 0; index < 5_000; index++) {
                store.createUpload(directory + "/abandoned").close();
            }
        });
        while (!writer.isDone()) {
            assertThat(store.listObjects(directory.toString()))
                    .anyMatch(object -> object.location().endsWith("/stable"));
        }
        writer.join();
    }
}
