package dev.zaffre.lookup.change;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.SimulatedClock;
import dev.zaffre.lookup.source.Changes;
import dev.zaffre.lookup.source.LookupSource;
import dev.zaffre.lookup.source.StreamPosition;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class UpstreamTest {
    @Test
    void aBacklogReplaysItsGapsAsOne() {
        // Each barrier has a new epoch, as during a resharding.
        LookupSource store = Reflection.newProxy(
                LookupSource.class,
                (_, method, _) -> method.getName().equals("getShardCount")
                        ? 1
                        : CompletableFuture.completedFuture(
                                new Changes(new StreamPosition(UUID.randomUUID().toString(), 0), null, null, "")));
        List<ChangeSet> receivedSets = new ArrayList<>();
        SimulatedClock clock = new SimulatedClock();
        try (MemoryContext memory = MemoryPool.UNLIMITED.createContext()) {
            FeedServices services = new FeedServices(
                    store,
                    null,
                    List::of,
                    clock,
                    memory,
                    Duration.ofMinutes(1),
                    FeedServices.Counters.register(new Metrics()));
            Upstream upstream = new Upstream(
                    services, new FeedId("profile", Type.BIGINT), Optional.empty(), (_, set) -> receivedSets.add(set));

            for (int barrier = 0; barrier < 3; barrier++) {
                var _ = upstream.fetchPosition();
                clock.advanceTime(Duration.ZERO);
            }

            assertThat(receivedSets).hasSize(3).allMatch(ChangeSet::isGap);
            assertThat(upstream.listBacklog()).containsExactly(ChangeSet.GAP);
        }
    }
}
