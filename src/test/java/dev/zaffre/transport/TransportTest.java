package dev.zaffre.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.testing.Polling;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class TransportTest {
    record Text(String value) {}

    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final RequestType<Text, Text> ECHO = new RequestType<>("test.echo", Text.class, Text.class);
    private static final RequestType<Empty, Empty> PROBE = new RequestType<>("test.probe", Empty.class, Empty.class);
    private static final MessageType<Text> NOTE = new MessageType<>("test.note", Text.class);

    private final Transport client = TestNodes.startTransport("client");
    private final Transport server = TestNodes.startTransport("server");
    private final BlockingQueue<String> notes = new LinkedBlockingQueue<>();

    TransportTest() {
        server.registerHandler(
                ECHO, (_, text, payload) -> CompletableFuture.completedFuture(new Response<>(text, payload.retain())));
        server.registerHandler(NOTE, (_, text, _) -> notes.add(text.value()));
    }

    @AfterEach
    void closeTransports() {
        client.close();
        server.close();
    }

    @ParameterizedTest
    @CsvSource({"0,0,false", "3,1,false", "300000,0,false", "131000,5000000,false", "3,0,true", "3,500000,true"})
    void echoesHeaderAndPayload(int textLength, int payloadLength, boolean isLocal) {
        byte[] bytes = new byte[payloadLength];
        new Random(1).nextBytes(bytes);
        Text text = new Text("x".repeat(textLength));
        Connection connection = (isLocal ? server : client).connect(server.getAddress());

        Response<Text> response = connection
                .call(ECHO, text, Unpooled.wrappedBuffer(bytes), Priority.BULK, TIMEOUT)
                .join();

        assertThat(response.header()).isEqualTo(text);
        assertThat(ByteBufUtil.getBytes(response.payload())).isEqualTo(bytes);
        assertThat(connection.getPeer()).isEqualTo(server.getSelf());
        response.payload().release();
    }

    @Test
    void aFailedAllocationForAFrameClosesTheConnection() {
        Connection connection = client.connect(server.getAddress());
        ByteBuf payload = new UnpooledHeapByteBuf(UnpooledByteBufAllocator.DEFAULT, 8, 8) {
            @Override
            public ByteBuf retainedSlice(int index, int length) {
                throw new OutOfMemoryError("Cannot reserve direct buffer memory");
            }
        };

        assertThat(connection.call(ECHO, new Text(""), payload.writeLong(1), Priority.BULK, Duration.ofHours(1)))
                .failsWithin(TIMEOUT)
                .withThrowableThat()
                .withMessageContaining("direct buffer memory");
        assertThat(connection.isOpen()).isFalse();
    }

    @Test
    void theKernelProbesASilentConnectionWithinHalfAMinute() {
        client.connect(server.getAddress()).call(ECHO, new Text(""), TIMEOUT).join();
        // The remote port, the established state, the queues, the keep-alive timer and its time in hundredths of a
        // second.
        Pattern socket = Pattern.compile(
                ":%04X 01 \\S+ 02:(\\S+)".formatted(server.getAddress().port()));

        Polling.waitUntil(
                "the keep-alive timer has less than 30 s left",
                () -> Stream.of("tcp", "tcp6")
                        .flatMap(name -> socket.matcher(readSocketTable(name)).results())
                        .anyMatch(match -> Long.parseLong(match.group(1), 16) < 3_000));
    }

    private static String readSocketTable(String name) {
        Path file = Path.of("/proc/net", name);
        try {
            return Files.exists(file) ? Files.readString(file) : "";
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void keepsOrderWithinOnePriority() throws InterruptedException {
        Connection connection = client.connect(server.getAddress());
        for (int index = 0; index < 5_000; index++) {
            connection.send(NOTE, new Text("" + index), Unpooled.wrappedBuffer(new byte[index]), Priority.INTERACTIVE);
        }
        for (int index = 0; index < 5_000; index++) {
            assertThat(notes.take()).isEqualTo("" + index);
        }
    }

    @Test
    void urgentMessagesBypassQueuedData() throws InterruptedException {
        Connection connection = client.connect(server.getAddress());
        connection.getEventLoop().execute(() -> {
            for (Priority priority : List.of(Priority.BULK, Priority.INTERACTIVE, Priority.CONTROL)) {
                connection.send(NOTE, new Text(priority.name()), Unpooled.wrappedBuffer(new byte[4 << 20]), priority);
            }
        });
        assertThat(List.of(notes.take(), notes.take(), notes.take())).containsExactly("CONTROL", "INTERACTIVE", "BULK");
    }

    @Test
    void aBatchedMessageWaitsForAnotherMessageOrAFlush() throws InterruptedException {
        try (Transport sender = new Transport(
                TestNodes.createOptions("sender", Map.of("transport.batch_delay", "1h")), new Metrics())) {
            Connection connection = sender.connect(server.getAddress());
            connection.call(ECHO, new Text(""), TIMEOUT).join();

            connection.send(NOTE, new Text("first"), Unpooled.EMPTY_BUFFER, Priority.BATCHED);
            assertThat(notes.poll(100, TimeUnit.MILLISECONDS)).isNull();
            connection.send(NOTE, new Text("second"));
            assertThat(List.of(notes.take(), notes.take())).containsExactly("first", "second");

            connection.send(NOTE, new Text("third"), Unpooled.EMPTY_BUFFER, Priority.BATCHED);
            sender.flushBatches();
            assertThat(notes.take()).isEqualTo("third");
        }
    }

    @Test
    void aBatchedCallIsAnsweredWithoutOtherTraffic() {
        Connection connection = client.connect(server.getAddress());
        for (int index = 0; index < 3; index++) {
            Text text = new Text("" + index);
            assertThat(connection.call(ECHO, text, Priority.BATCHED, TIMEOUT).join())
                    .isEqualTo(text);
        }
    }

    @Test
    void handlerSeesThePeerAndCanCallBack() {
        client.registerSyncHandler(
                ECHO, (connection, _) -> new Text(connection.getPeer().nodeId()));
        CompletableFuture<Connection> accepted = new CompletableFuture<>();
        server.registerSyncHandler(PROBE, (connection, header) -> {
            accepted.complete(connection);
            return header;
        });
        client.connect(server.getAddress()).call(PROBE, Empty.INSTANCE, TIMEOUT).join();

        assertThat(accepted.join().getPeer()).isEqualTo(client.getSelf());
        assertThat(accepted.join().call(ECHO, new Text(""), TIMEOUT).join()).isEqualTo(new Text("server"));
    }

    @Test
    void handlerErrorReachesTheCallerWithCodeAndMessage() {
        server.registerSyncHandler(PROBE, (_, _) -> {
            throw new ZaffreException(ErrorCode.BUSY, "queue is full");
        });
        ZaffreException failure = getProbeFailure(server.getAddress(), TIMEOUT);
        assertThat(failure).isNotInstanceOf(TransportException.class).hasMessage("queue is full");
        assertThat(failure.getCode()).isEqualTo(ErrorCode.BUSY);
    }

    @Test
    void requestWithoutHandlerFails() {
        assertThat(getProbeFailure(server.getAddress(), TIMEOUT)).hasMessageContaining("test.probe");
    }

    @Test
    void timeoutLeavesTheConnectionOpen() {
        server.registerHandler(PROBE, (_, _, _) -> new CompletableFuture<>());
        Connection connection = client.connect(server.getAddress());
        assertThat(getProbeFailure(server.getAddress(), Duration.ofMillis(50)))
                .isInstanceOfSatisfying(
                        TransportException.class, e -> assertThat(e.isTimeout()).isTrue());
        assertThat(client.connect(server.getAddress())).isSameAs(connection);
    }

    @Test
    void lostConnectionFailsCallsAndRunsListenersOnce() {
        server.registerHandler(PROBE, (connection, _, _) -> {
            connection.close("test");
            return new CompletableFuture<>();
        });
        Connection connection = client.connect(server.getAddress());
        AtomicInteger runCount = new AtomicInteger();
        Runnable removedListener = () -> runCount.addAndGet(100);
        connection.addCloseListener(runCount::incrementAndGet);
        connection.addCloseListener(removedListener);
        connection.removeCloseListener(removedListener);

        assertThat(getProbeFailure(server.getAddress(), TIMEOUT).getCode()).isEqualTo(ErrorCode.WORKER_LOST);
        connection.addCloseListener(runCount::incrementAndGet);

        Text text = new Text("again");
        assertThat(client.connect(server.getAddress()).call(ECHO, text, TIMEOUT).join())
                .isEqualTo(text);
        assertThat(runCount).hasValue(2);
    }

    @Test
    void unusedConnectionClosesAndIsReplaced() throws InterruptedException {
        Connection connection = client.connect(server.getAddress());
        connection.send(NOTE, new Text(""));
        notes.take();
        for (int sweep = 0; sweep < 3 * ConnectionRegistry.MAX_IDLE_SWEEP_COUNT; sweep++) {
            assertThat(client.connect(server.getAddress())).isSameAs(connection);
            sweepConnections(client, ConnectionRegistry.MAX_IDLE_SWEEP_COUNT);
        }
        assertThat(connection.isOpen()).isTrue();

        client.sweepConnections();

        assertThat(connection.isOpen()).isFalse();
        Text text = new Text("again");
        assertThat(client.connect(server.getAddress()).call(ECHO, text, TIMEOUT).join())
                .isEqualTo(text);
    }

    @Test
    void pendingCallOrCloseListenerOnEitherEndKeepsASilentConnectionOpen() {
        CompletableFuture<Connection> accepted = new CompletableFuture<>();
        CompletableFuture<Response<Empty>> response = new CompletableFuture<>();
        server.registerHandler(PROBE, (connection, _, _) -> {
            accepted.complete(connection);
            return response;
        });
        Connection connection = client.connect(server.getAddress());
        CompletableFuture<Empty> call = connection.call(PROBE, Empty.INSTANCE, TIMEOUT);
        sweepConnections(client, 20);
        response.complete(Response.of(Empty.INSTANCE));
        call.join();

        Runnable listener = () -> {};
        connection.addCloseListener(listener);
        sweepConnections(client, 20);
        connection.removeCloseListener(listener);

        accepted.join().addCloseListener(listener);
        for (int round = 0; round < 10; round++) {
            long messageCount = connection.getReceivedMessageCount();
            sweepConnections(server, 2);
            Polling.waitUntil("a keep-alive arrives", () -> connection.getReceivedMessageCount() > messageCount);
            sweepConnections(client, 2);
        }
        assertThat(connection.isOpen()).isTrue();
    }

    @Test
    void callsFailAfterEitherTransportCloses() {
        server.close();
        assertThat(getProbeFailure(server.getAddress(), TIMEOUT)).isInstanceOf(TransportException.class);
        client.close();
        assertThat(getProbeFailure(server.getAddress(), TIMEOUT)).hasMessageContaining("transport is closed");
    }

    @Test
    void releasesWrappedPayloadsWhetherWrittenOrDropped() throws Exception {
        MemorySegment segment = Arena.ofAuto().allocate(1 << 20);
        Connection connection = client.connect(server.getAddress());
        List<CompletableFuture<Void>> releases = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            CompletableFuture<Void> release = new CompletableFuture<>();
            releases.add(release);
            connection.send(NOTE, new Text(""), Payloads.wrap(segment, () -> release.complete(null)), Priority.BULK);
            if (index == 0) {
                notes.take();
            } else if (index == 90) {
                connection.close("test");
            }
        }
        assertThat(CompletableFuture.allOf(releases.toArray(CompletableFuture[]::new)))
                .succeedsWithin(30, SECONDS);
    }

    @Test
    void refusesOversizedPayload() {
        ByteBuf part = Unpooled.wrappedBuffer(new byte[1 << 20]);
        var payload = Unpooled.compositeBuffer(300);
        for (int index = 0; index < 257; index++) {
            payload.addComponent(true, part.retainedDuplicate());
        }
        assertThatThrownBy(() -> client.connect(server.getAddress()).send(NOTE, new Text(""), payload, Priority.BULK))
                .hasMessageContaining("exceeds the limit");
        assertThat(payload.refCnt()).isZero();
    }

    private static void sweepConnections(Transport transport, int sweepCount) {
        for (int sweep = 0; sweep < sweepCount; sweep++) {
            transport.sweepConnections();
        }
    }

    private ZaffreException getProbeFailure(NodeAddress address, Duration timeout) {
        return ZaffreException.from(client.connect(address)
                .call(PROBE, Empty.INSTANCE, timeout)
                .handle((_, failure) -> failure)
                .join());
    }
}
