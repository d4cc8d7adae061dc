package dev.zaffre.storage.manifest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.TableSchema.TableColumn;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The fixture is a worker's directory in format version 1. Every later release must open it unchanged. */
class StoredFormatTest {
    private static final Path VERSION_1_DIRECTORY = Path.of("src/test/resources/stored-format-1");

    private record UnknownCatalog(String unknownField) {}

    @Test
    void version1OpensWhole() throws IOException {
        StorageDirectory directory = new StorageDirectory(VERSION_1_DIRECTORY);
        CatalogState catalog = directory.readCatalog();
        Manifest manifest = MetadataCodec.decode(
                directory.readManifestBytes(catalog.manifestIds().get("items")), Manifest.class);
        DataFile file = manifest.entries().getFirst().file();

        assertThat(catalog.workerIds()).containsExactly("worker-0");
        assertThat(manifest.schema().rowCount()).isEqualTo(3);
        assertThat(manifest.schema().columns())
                .extracting(TableColumn::name)
                .containsExactly("id", "name", "price", "day");
        assertThat(directory.readIndex(file.id()).file().blockChecksums()).isEqualTo(file.blockChecksums());
    }

    @Test
    void aCatalogOfAnotherReleaseIsRefusedAndADamagedOneIsIgnored(@TempDir Path nodeDirectory) throws IOException {
        StorageDirectory directory = new StorageDirectory(nodeDirectory);
        Path catalogFile = directory.resolve(StorageDirectory.CATALOG_NAME);
        Files.createDirectories(catalogFile.getParent());
        byte[] bytes = MetadataCodec.encode(new UnknownCatalog("value"));

        Files.write(catalogFile, bytes);
        assertThatThrownBy(directory::readCatalog)
                .isInstanceOf(ZaffreException.class)
                .hasMessageContaining("another release");

        bytes[7]++;
        Files.write(catalogFile, bytes);
        assertThat(directory.readCatalog().generation()).isZero();
    }
}
