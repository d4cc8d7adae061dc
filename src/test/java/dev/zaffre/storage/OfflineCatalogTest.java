package dev.zaffre.storage;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import dev.zaffre.catalog.CatalogVersion;
import dev.zaffre.catalog.Member;
import dev.zaffre.catalog.StoredGroup;
import dev.zaffre.catalog.VoterGroup;
import dev.zaffre.catalog.VoterLog;
import dev.zaffre.storage.manifest.CatalogFile;
import dev.zaffre.storage.manifest.StorageDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OfflineCatalogTest {
    @Test
    void anEmptyDiskThatAdoptedAnEarlierGroupCountsAsLost(@TempDir Path root) throws IOException {
        List<String> ids = List.of("intact", "rejoined", "empty");
        Map<String, StorageDirectory> directories = Maps.toMap(ids, id -> new StorageDirectory(root.resolve(id)));
        List<Member> voters =
                ids.stream().map(id -> new Member(id, 1, false, "")).toList();
        CatalogVersion version = new CatalogVersion(1, "value");
        VoterGroup earlier = VoterGroup.createFirst(1, 1, voters, version);
        VoterGroup later = earlier.createNextEra(1, voters, version, version.value());
        new CatalogFile(directories.get("intact")).writeGroup(new StoredGroup(later, VoterLog.createEmpty(later)));
        new CatalogFile(directories.get("rejoined")).writeGroup(new StoredGroup(earlier, null));

        assertThatThrownBy(new OfflineCatalog(Map.of(), directories, Map.of())::requireVoterLogs)
                .hasMessageContaining("[rejoined, empty], a majority");
    }
}
