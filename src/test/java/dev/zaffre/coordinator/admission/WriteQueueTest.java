package dev.zaffre.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.SimulatedClock;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class WriteQueueTest {
    private record Write(CompletableFuture<?> start, CompletableFuture<Boolean> end) {}

    private final SimulatedClock clock = new SimulatedClock();
    private final WriteQueue queue = new WriteQueue(Configuration.DEFAULTS, clock);

    @Test
    void writesToOneTableWaitForEachOtherAndDelayNoOther() {
        List<Write> writes = submitWrites(100, "ann", _ -> "events");
        assertThat(countStarted(writes)).isEqualTo(8);
        assertThat(countStarted(submitWrites(1, "ann", _ -> "orders"))).isEqualTo(1);

        writes.get(8).end().complete(true);
        writes.get(0).end().complete(true);

        assertThat(countStarted(writes)).isEqualTo(9);
        assertThat(writes.get(9).start()).isDone();
    }

    @Test
    void writesToManyTablesLeavePermitsToAnotherUser() {
        assertThat(countStarted(submitWrites(500, "ann", index -> index))).isEqualTo(64);
        assertThat(countStarted(submitWrites(10, "bob", index -> index))).isEqualTo(10);
    }

    @Test
    void manyUsersOfOneReservedTableLeavePermitsToOtherTables() {
        List<Write> writes = IntStream.range(0, 50)
                .mapToObj(user -> submitWrites(8, "user" + user, _ -> "events"))
                .flatMap(List::stream)
                .toList();

        assertThat(countStarted(writes)).isLessThanOrEqualTo(16);
        assertThat(queue.isBehindReservation("events")).isTrue();
        assertThat(queue.isBehindReservation("orders")).isFalse();
        assertThat(countStarted(submitWrites(1, "user0", _ -> "orders"))).isEqualTo(1);
    }

    @Test
    void anOutageStartsTheQueuedWritesOfItsTableUnlessTheyAreBehindAReservation() {
        List<Write> writes = submitWrites(100, "ann", _ -> "events");
        List<Write> otherWrites = submitWrites(100, "ann", _ -> "orders");
        queue.recordOutage("events");
        assertThat(countStarted(writes)).isEqualTo(8);

        writes.getFirst().end().complete(true);
        queue.recordOutage("events");

        assertThat(countStarted(writes)).isEqualTo(100);
        assertThat(countStarted(otherWrites)).isEqualTo(8);
    }

    @Test
    void aTableWhoseWritesWaitForTooLongRefusesFurtherOnes() {
        QueryOwner owner = Owners.createOwner("ann", 0);
        List<Write> writes = submitWrites(200, "ann", _ -> "events");
        queue.checkCapacity(owner, "events");

        for (Write write : writes.subList(0, 45)) {
            clock.advanceTime(Duration.ofSeconds(1));
            write.end().complete(true);
        }

        assertThatThrownBy(() -> queue.checkCapacity(owner, "events")).hasMessageContaining("max_queue_wait");
        queue.checkCapacity(owner, "orders");
        writes.forEach(write -> write.end().complete(true));
        queue.checkCapacity(owner, "events");
    }

    @Test
    void writesToManyTablesThatWaitForTooLongRefuseFurtherOnesOfTheirUser() {
        submitWrites(500, "ann", index -> index);
        clock.advanceTime(Duration.ofSeconds(61));

        assertThatThrownBy(() -> queue.checkCapacity(Owners.createOwner("ann", 0), "events"))
                .hasMessageContaining("max_queue_wait");
        queue.checkCapacity(Owners.createOwner("bob", 0), "events");
    }

    private List<Write> submitWrites(int count, String user, IntFunction<Object> createKey) {
        QueryOwner owner = new QueryOwner(user, ResourceGroup.DEFAULT, 0, 0, 0);
        return IntStream.range(0, count)
                .mapToObj(index -> {
                    CompletableFuture<Boolean> end = new CompletableFuture<>();
                    return new Write(queue.admitWrite(owner, createKey.apply(index), () -> index == 0, end), end);
                })
                .toList();
    }

    private static long countStarted(List<Write> writes) {
        return writes.stream().filter(write -> write.start().isDone()).count();
    }
}
