package dev.zaffre.storage.lakehouse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.zaffre.common.Configuration;
import dev.zaffre.storage.object.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each case names metadata files in the order of their writes. A final {@code !} gives one the UUID of another table. */
class IcebergMetadataTest {
    private static final String METADATA = """
            {"format-version": 2, "table-uuid": "%s", "location": "gs://bucket/sales", "last-sequence-number": 0, "last-updated-ms": %d,
             "last-column-id": 0, "current-schema-id": 0, "schemas": [{"type": "struct", "schema-id": 0, "fields": []}],
             "default-spec-id": 0, "partition-specs": [{"spec-id": 0, "fields": []}], "last-partition-id": 999,
             "default-sort-order-id": 0, "sort-orders": [{"order-id": 0, "fields": []}]}""";

    private final ObjectStores store = new ObjectStores(new Configuration(Map.of()));

    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({
        "v1 v2 v10, 2, v10",
        "v1 v2 12345678-aaaa-bbbb-cccc-123456789abc,, v2",
        "v9999999999999999998 v9999999999999999999, 9999999999999999998, v9999999999999999999",
        "00000-a 00001-b 00001-failed 00002-c, 2, 00002-c",
        "00000-a 00001-b, 00001-b, 00001-b",
        "00000-a 00001-b, 1, 00001-b"
    })
    void theHighestVersionIsCurrent(String names, String hint, String expectedName) throws IOException {
        writeFiles(names, hint);

        assertThat(findCurrentFile()).endsWith("/" + expectedName + ".metadata.json");
    }

    @ParameterizedTest
    @CsvSource({
        "00000-a 00001-b 00001-c,, have the same number",
        "00000-a 00001-b, 00000-a.metadata.json, does not name 00001-b",
        "00007-a 00008-b 00000-c! 00001-d!,, belong to different tables",
        "00000-a 00000-b! 00001-c!,, belong to different tables",
        "v1 v2 v3 00000-registered 00001-b,, was written after v3",
        "v1 v2 00000-registered, 2, was written after v2",
        "00002-a 00003-b 00000-registered 00001-c,, was written after 00003-b",
        "00000-a 00001-b 00002-interrupted,, only its catalog knows",
        "00001-a 00002-b 00003-c 00002-registered,, was written after 00003-c"
    })
    void aDirectoryWithAnotherCandidateIsRefused(String names, String hint, String reason) throws IOException {
        writeFiles(names, hint);

        assertThatThrownBy(this::findCurrentFile).hasMessageContainingAll("is ambiguous", reason, "--iceberg-table");
    }

    @Test
    void theSettingAcceptsAVersionThatMayBeUncommitted() throws IOException {
        writeFiles("00000-a 00001-b", null);
        ObjectStores guessing = new ObjectStores(new Configuration(Map.of("iceberg.guess_version", "true")));

        assertThat(IcebergMetadata.findCurrentFile(guessing, root.toString())
                        .orElseThrow()
                        .location())
                .endsWith("/00001-b.metadata.json");
    }

    @Test
    void aMetadataFileIsRecognizedByItsNumberOrItsContent() throws IOException {
        writeFiles("v1760000000000000000 current", null);
        Files.writeString(root.resolve("metadata/orders.metadata.json"), "{\"row_count\": 3}");

        assertThat(List.of("v1760000000000000000", "current", "orders"))
                .filteredOn(
                        name -> IcebergMetadata.isMetadataFile(store, root + "/metadata/" + name + ".metadata.json"))
                .containsExactly("v1760000000000000000", "current");
    }

    @Test
    void aCopyOfATableInAnUnsupportedStoreReadsItsOwnFiles() {
        IcebergFiles files = new IcebergFiles(store, "gs://bucket/sales", "/copy/");

        assertThat(files.locateFile("gs://bucket/sales/data/a")).isEqualTo("/copy/data/a");
        assertThatThrownBy(() -> files.locateFile("gs://bucket/other/a"))
                .hasMessageContaining("scheme gs is not supported");
    }

    private String findCurrentFile() {
        return IcebergMetadata.findCurrentFile(store, root.toString())
                .orElseThrow()
                .location();
    }

    private void writeFiles(String names, String hint) throws IOException {
        Path directory = Files.createDirectory(root.resolve("metadata"));
        List<String> files = Splitter.on(' ').splitToList(names);
        for (String name : files) {
            Files.writeString(
                    directory.resolve(name.replace("!", "") + ".metadata.json"),
                    METADATA.formatted(name.endsWith("!") ? "second" : "first", files.indexOf(name)));
        }
        if (hint != null) {
            Files.writeString(directory.resolve("version-hint.text"), hint + "\n");
        }
    }
}
