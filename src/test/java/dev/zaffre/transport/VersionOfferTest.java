package dev.zaffre.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.ClusterVersions;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VersionOfferTest {
    @ParameterizedTest
    @CsvSource({"10, 10, 0, 10", "10, 10, 10, 10", "10, 11, 10, 11", "10, 11, 11, 11", "11, 12, 0, 11", "11, 12, 11, 11"
    })
    void bothEndsChooseTheNewestCommonVersion(int oldest, int newest, int clusterVersion, int expected)
            throws IOException {
        VersionOffer node = new VersionOffer(new ClusterVersions(10, 11), clusterVersion);
        VersionOffer starting = new VersionOffer(new ClusterVersions(oldest, newest), VersionOffer.UNKNOWN);

        assertThat(node.negotiateVersion("starting", starting)).isEqualTo(expected);
        assertThat(starting.negotiateVersion("node", node)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "9, 9, 0, version 9",
        "12, 13, 0, versions 12 to 13",
        "10, 10, 11, the release that finalized the cluster",
        "11, 12, 10, one release at a time"
    })
    void bothEndsExplainARefusal(int oldest, int newest, int clusterVersion, String expected) {
        VersionOffer node = new VersionOffer(new ClusterVersions(10, 11), clusterVersion);
        VersionOffer starting = new VersionOffer(new ClusterVersions(oldest, newest), VersionOffer.UNKNOWN);

        assertThatThrownBy(() -> node.negotiateVersion("starting", starting)).hasMessageContaining(expected);
        assertThatThrownBy(() -> starting.negotiateVersion("node", node)).hasMessageContaining(expected);
    }
}
