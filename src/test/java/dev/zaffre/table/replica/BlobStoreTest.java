package dev.zaffre.table.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.BlockingTasks;
import dev.zaffre.storage.file.BlockingHandlers;
import dev.zaffre.storage.file.ContentHash;
import dev.zaffre.storage.file.FileTransfer;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlobStoreTest {
    private static final byte[] BLOB = {1, 2, 3};
    private static final String BLOB_ID = ContentHash.compute(BLOB);

    @TempDir
    Path root;

    @Test
    void aNodeThatCannotWriteReadsAFetchedBlobButDoesNotAcknowledgeIt() throws IOException {
        try (Transport writer = TestNodes.startTransport("writer");
                Transport reader = TestNodes.startTransport("reader")) {
            BlobStore source = createStore(writer);
            BlobStore target = createStore(reader);
            List<Connection> targets = List.of(writer.connect(reader.getAddress()));
            source.writeBlob(BLOB);
            Path blobPath = Files.createDirectory(root.resolve("reader/tables", StorageDirectory.getBlobName(BLOB_ID)));

            target.fetchBlobs(Set.of(BLOB_ID), () -> List.of(reader.connect(writer.getAddress())));

            assertThat(target.readBlob(BLOB_ID)).isEqualTo(BLOB);
            assertThatThrownBy(() -> source.replicateBlobs(Set.of(BLOB_ID), targets, 1))
                    .hasMessageContaining("Fewer than 1 voters");
            Files.delete(blobPath);
            source.replicateBlobs(Set.of(BLOB_ID), targets, 1);
            assertThat(blobPath).hasBinaryContent(BLOB);
        }
    }

    private BlobStore createStore(Transport transport) throws IOException {
        StorageDirectory directory =
                new StorageDirectory(root.resolve(transport.getSelf().nodeId()));
        FileTransfer.registerHandler(transport, directory, BlockingTasks::start);
        return new BlobStore(directory, new BlockingHandlers(transport, BlockingTasks::start));
    }
}
