package dev.zaffre.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class WriteQueueTest {
    private record Write(CompletableFuture<?> start, CompletableFuture<Boolean> end) {}

    private final WriteQueue queue = new WriteQueue();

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
