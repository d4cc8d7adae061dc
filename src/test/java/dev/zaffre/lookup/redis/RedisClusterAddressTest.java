package dev.zaffre.lookup.redis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lettuce.core.cluster.SlotHash;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clusters whose nodes announce other addresses than those that a worker uses. */
@EnabledIf(value = RedisServer.IS_INSTALLED, disabledReason = "redis-server must be on PATH")
class RedisClusterAddressTest extends RedisSourceFixture {
    @ParameterizedTest
    @CsvSource({"localhost, ''", "127.0.0.1, localhost"})
    void anEndpointNeedNotBeTheAnnouncedAddress(String endpointHost, String announcedHost) throws IOException {
        startCluster(2);
        for (RedisServer server : servers) {
            server.runCommands("CONFIG SET cluster-announce-hostname '%s'\nHSET p:1 age 1".formatted(announcedHost));
        }
        startClusterService(servers.getFirst().getUri().replace("127.0.0.1", endpointHost));

        assertThat(joinProfiles(List.of(1L, 2L), "age")).containsExactly(List.of(1L));
    }

    @Test
    void aRefusedTopologyNamesItsCommand() throws IOException {
        startCluster(1);
        servers.getFirst().runCommands("ACL SETUSER default -cluster|nodes");
        startClusterService(servers.getFirst().getUri());

        assertThatThrownBy(() -> joinProfiles(List.of(1L), "age")).hasMessageContaining("and CLUSTER NODES");
    }

    @Test
    void aRedirectionWithoutAHostLeadsToTheHostOfItsConnection() throws IOException {
        startCluster(2);
        servers.forEach(server -> server.runCommands("CONFIG SET cluster-preferred-endpoint-type unknown-endpoint"));
        int slot = SlotHash.getSlot("p:1");
        RedisServer source = servers.get(2 * slot / SLOT_COUNT);
        RedisServer target = servers.get(1 - 2 * slot / SLOT_COUNT);
        target.runCommands("CLUSTER SETSLOT %d IMPORTING %s\nASKING\nHSET p:1 age 1"
                .formatted(slot, source.runCommands("CLUSTER MYID").strip()));
        source.runCommands("CLUSTER SETSLOT %d MIGRATING %s".formatted(slot, target.runCommands("CLUSTER MYID")));
        assertThat(source.runCommands("HLEN p:1")).contains("located at :" + target.port);
        startClusterService(source.getUri());

        assertThat(joinProfiles(List.of(1L), "age")).containsExactly(List.of(1L));
    }
}
