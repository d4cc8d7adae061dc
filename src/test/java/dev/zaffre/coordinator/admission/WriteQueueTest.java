package dev.zaffre.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.SimulatedClock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class WriteQueueTest {
    private record Write(CompletableFuture<?> start, CompletableFuture<Boolean> end) {}

    private record Outcome(Duration maxWait, int refusedCount) {}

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
        assertThat(queue.isBehindReservation(createKey("events"))).isTrue();
        assertThat(queue.isBehindReservation(createKey("orders"))).isFalse();
        assertThat(countStarted(submitWrites(1, "user0", _ -> "orders"))).isEqualTo(1);
    }

    @Test
    void anOutageStartsTheQueuedWritesOfItsTableUnlessTheyAreBehindAReservation() {
        List<Write> writes = submitWrites(100, "ann", _ -> "events");
        List<Write> otherWrites = submitWrites(100, "ann", _ -> "orders");
        queue.recordOutage(createKey("events"));
        assertThat(countStarted(writes)).isEqualTo(8);

        writes.getFirst().end().complete(true);
        queue.recordOutage(createKey("events"));

        assertThat(countStarted(writes)).isEqualTo(100);
        assertThat(countStarted(otherWrites)).isEqualTo(8);
    }

    @Test
    void aTableWhoseWritesWaitForTooLongRefusesFurtherOnes() {
        QueryOwner owner = Owners.createOwner("ann", 0);
        List<Write> writes = submitWrites(200, "ann", _ -> "events");
        queue.checkCapacity(owner, createKey("events"));

        for (Write write : writes.subList(0, 45)) {
            clock.advanceTime(Duration.ofSeconds(1));
            write.end().complete(true);
        }

        assertThatThrownBy(() -> queue.checkCapacity(owner, createKey("events")))
                .hasMessageContaining("max_queue_wait");
        queue.checkCapacity(owner, createKey("orders"));
        writes.forEach(write -> write.end().complete(true));
        queue.checkCapacity(owner, createKey("events"));
    }

    @Test
    void writesToManyTablesThatWaitForTooLongRefuseFurtherOnesOfTheirUser() {
        submitWrites(500, "ann", index -> index);
        clock.advanceTime(Duration.ofSeconds(61));

        assertThatThrownBy(() -> queue.checkCapacity(Owners.createOwner("ann", 0), createKey("events")))
                .hasMessageContaining("max_queue_wait");
        queue.checkCapacity(Owners.createOwner("bob", 0), createKey("events"));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4, 6})
    void aSteadyOverloadIsRefusedBeforeAWriteWaitsForMuchMoreThanTheLimit(int arrivalsPerCommit) {
        assertThat(simulateWrites(3_000, _ -> arrivalsPerCommit, _ -> true).maxWait())
                .isBetween(Duration.ofSeconds(50), Duration.ofSeconds(65));
    }

    @Test
    void aStallOfFifteenSecondsRefusesNoWrite() {
        assertThat(simulateWrites(1_000, _ -> 1, step -> step < 200 || step >= 350)
                        .refusedCount())
                .isZero();
    }

    @Test
    @ExpectedToFail(value = "Writes are not deferred until their rate is known", withExceptions = AssertionError.class)
    void aBurstIsRefusedBeforeAWriteWaitsForMuchMoreThanTheLimit() {
        assertThat(simulateWrites(3_000, step -> step == 0 ? 2_000 : 0, _ -> true)
                        .maxWait())
                .isLessThan(Duration.ofSeconds(65));
    }

    /** In each step of 100 ms, {@code getArrivalCount} writes to one table arrive, and the oldest one ends if {@code hasCommit}. */
    private Outcome simulateWrites(int stepCount, IntUnaryOperator getArrivalCount, IntPredicate hasCommit) {
        QueryOwner owner = new QueryOwner("ann", ResourceGroup.DEFAULT, 0, 0, 0);
        Queue<Write> admitted = new ArrayDeque<>();
        LongAccumulator maxWaitNanos = new LongAccumulator(Math::max, 0);
        int refusedCount = 0;
        for (int step = 0; step < stepCount; step++) {
            long submissionNanos = clock.getNanos();
            for (int index = 0; index < getArrivalCount.applyAsInt(step); index++) {
                if (catchThrowable(() -> queue.checkCapacity(owner, createKey("events"))) != null) {
                    refusedCount++;
                    continue;
                }
                Write write = submitWrites(1, owner.user(), _ -> "events").getFirst();
                var _ = write.start().thenRun(() -> maxWaitNanos.accumulate(clock.getNanos() - submissionNanos));
                admitted.add(write);
            }
            clock.advanceTime(Duration.ofMillis(100));
            if (hasCommit.test(step) && !admitted.isEmpty()) {
                admitted.remove().end().complete(true);
            }
        }
        return new Outcome(Duration.ofNanos(maxWaitNanos.get()), refusedCount);
    }

    private static WriteQueue.Key createKey(Object subject) {
        return new WriteQueue.Key(subject, /* isAppend= */ false);
    }

    private List<Write> submitWrites(int count, String user, IntFunction<Object> getSubject) {
        QueryOwner owner = new QueryOwner(user, ResourceGroup.DEFAULT, 0, 0, 0);
        return IntStream.range(0, count)
                .mapToObj(index -> {
                    CompletableFuture<Boolean> end = new CompletableFuture<>();
                    return new Write(
                            queue.admitWrite(owner, createKey(getSubject.apply(index)), () -> index == 0, end), end);
                })
                .toList();
    }

    private static long countStarted(List<Write> writes) {
        return writes.stream().filter(write -> write.start().isDone()).count();
    }
}
