package dev.zaffre.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import dev.zaffre.consensus.LegacyVersion;
import dev.zaffre.consensus.Member;
import dev.zaffre.consensus.StoredGroup;
import dev.zaffre.consensus.VoterGroup;
import dev.zaffre.consensus.VoterLog;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.table.catalog.CatalogFile;
import dev.zaffre.table.catalog.EntryKind;
import dev.zaffre.table.catalog.WorkerEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredCatalogsTest {
    private static final List<String> NODE_IDS = List.of("intact", "rejoined", "empty");

    @TempDir
    Path root;

    @Test
    void aVoterThatJoinedWithAnEmptyDiskCountsAsLost() throws IOException {
        writeGroup("intact", 1, VoterLog.EMPTY);
        writeGroup("rejoined", 1, null);
        assertThatThrownBy(readCatalogs()::requireVoterLogs).hasMessageContaining("[rejoined, empty], a majority");

        writeGroup("rejoined", 1, VoterLog.EMPTY);
        readCatalogs().requireVoterLogs();
        assertThat(readCatalogs().listDrainedWorkerIds()).containsExactly("drained");
    }

    @Test
    void directoriesOfDifferentClustersAreRefused() throws IOException {
        writeGroup("intact", 1, VoterLog.EMPTY);
        writeGroup("rejoined", 2, VoterLog.EMPTY);

        assertThatThrownBy(this::readCatalogs).hasMessageContaining("has the tables of cluster");
    }

    private StoredCatalogs readCatalogs() {
        return new StoredCatalogs(Maps.toMap(NODE_IDS, root::resolve));
    }

    private void writeGroup(String nodeId, long clusterId, VoterLog log) throws IOException {
        VoterGroup group = VoterGroup.createMigrated(
                new LegacyVersion(clusterId, 1),
                1,
                NODE_IDS.stream().map(id -> new Member(id, 1, false, "")).toList(),
                Map.of(EntryKind.WORKER.createKey("drained"), EntryKind.WORKER.encodeValue(new WorkerEntry(true))));
        new CatalogFile(new StorageDirectory(root.resolve(nodeId))).writeGroup(new StoredGroup(group, log));
    }
}
