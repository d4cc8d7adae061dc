package dev.zaffre.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.ClusterVersions;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.testing.Fuzzer;
import dev.zaffre.transport.codec.RecordCodec;
import dev.zaffre.transport.tls.TlsIdentity;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class HandshakeTest {
    private static final String SECRET = "test secret";
    private static final RequestType<Empty, Empty> PING = new RequestType<>("test.ping", Empty.class, Empty.class);

    private final Transport server = createTransport(SECRET);
    private final AtomicInteger pingCount = new AtomicInteger();

    HandshakeTest() {
        server.registerSyncHandler(PING, (_, header) -> {
            pingCount.incrementAndGet();
            return header;
        });
        server.start();
    }

    @AfterEach
    void closeServer() {
        server.close();
    }

    @ParameterizedTest
    @NullSource
    @ValueSource(strings = "another secret")
    void refusesAPeerWithoutTheSecret(String secret) {
        try (Transport client = createTransport(secret)) {
            assertThatThrownBy(sendPing(client)::join).hasMessageContaining("same secret");
            assertThat(pingCount).hasValue(0);
        }
    }

    static Stream<byte[]> createInvalidStreams() {
        byte[] noise = new byte[200];
        new Random(1).nextBytes(noise);
        byte[] request = Envelope.encode(Envelope.Kind.REQUEST, 1, PING.name(), Empty.INSTANCE);
        byte[] oldHello =
                Envelope.encode(Envelope.Kind.HANDSHAKE, 0, "", new Handshake.Hello(0, new Peer("old", 1), "", 0, 0));
        return Stream.of(
                noise,
                createFrame(request, request.length, 0),
                createFrame(oldHello, oldHello.length, 0),
                createFrame(noise, noise.length, 0),
                createFrame(request, 1 << 20, 0),
                createFrame(request, request.length, 1));
    }

    @ParameterizedTest
    @MethodSource("createInvalidStreams")
    void closesAConnectionWithInvalidBytesAndKeepsServing(byte[] bytes) throws IOException {
        try (Socket socket =
                new Socket(server.getAddress().host(), server.getAddress().port())) {
            socket.setSoTimeout(8_000);
            socket.getOutputStream().write(bytes);
            socket.getInputStream().readAllBytes();
        } catch (SocketException _) {
            // A reset is a close too; a timeout is not a SocketException.
        }
        try (Transport client = createTransport(SECRET)) {
            sendPing(client).join();
            assertThat(pingCount).hasValue(1);
        }
    }

    @Test
    void refusesTheReleaseWhoseAppendsHaveAnotherIdentity() {
        byte[] hello = Envelope.encode(
                Envelope.Kind.HANDSHAKE, 0, "", new Handshake.Hello(4, new Peer("peer", 1), "0".repeat(32), 0, 0));

        assertThatThrownBy(() -> assertNotAuthenticated(hello, hello)).hasMessageContaining("protocol version 4");
    }

    @Test
    void requiresASecretOffLoopback() {
        NodeOptions options = new NodeOptions(
                "node", Path.of("node"), "0.0.0.0", "node", 0, 0, null, List.of(), Configuration.DEFAULTS);
        assertThatThrownBy(() -> new Transport(options, new Metrics())).hasMessageContaining("secret is required");
    }

    @Test
    void requiresTlsOffLoopbackUnlessPlaintextIsAllowed() {
        assertThatThrownBy(() -> TlsIdentity.load(createExposedOptions(Map.of())))
                .hasMessageContainingAll("TLS is required to bind 0.0.0.0", "tls.allow_plaintext=true");
        assertThat(TlsIdentity.load(createExposedOptions(Map.of("tls.allow_plaintext", "true"))))
                .isEmpty();
    }

    @Test
    void namesAPortThatIsTaken() {
        int port = server.getAddress().port();
        assertThatThrownBy(() -> new Transport(TestNodes.createOptions("node", port, null, Map.of()), new Metrics()))
                .hasMessageContaining("Cannot bind the rpc port 127.0.0.1:" + port);
    }

    @Test
    @Tag(Fuzzer.TAG)
    void authenticatesNoPeerThatGuesses() throws Exception {
        Fuzzer fuzzer = new Fuzzer("handshakes", 1_000, IOException.class::isInstance);
        byte[] hello = Envelope.encode(
                Envelope.Kind.HANDSHAKE,
                0,
                "",
                new Handshake.Hello(ClusterVersions.SUPPORTED.newest(), new Peer("peer", 1), "0".repeat(32), 0, 0));
        byte[] proof = Envelope.encode(Envelope.Kind.HANDSHAKE, 0, "", new Handshake.Proof("0".repeat(64)));

        fuzzer.assertSurvives(hello, changedHello -> assertNotAuthenticated(changedHello, proof));
        fuzzer.assertSurvives(proof, changedProof -> assertNotAuthenticated(hello, changedProof));
    }

    private static void assertNotAuthenticated(byte[] hello, byte[] proof)
            throws IOException, GeneralSecurityException {
        Handshake handshake =
                new Handshake(new Peer("node", 2), new VersionOffer(ClusterVersions.SUPPORTED, 0), SECRET, false);
        EmbeddedChannel channel = new EmbeddedChannel();

        assertThat(handshake.receiveMessage(channel, Envelope.decode(hello))).isNull();
        Envelope envelope = Envelope.decode(proof);
        assertThatThrownBy(() -> handshake.receiveMessage(channel, envelope)).isInstanceOf(IOException.class);
    }

    private static byte[] createFrame(byte[] header, int headerLength, int payloadLength) {
        ByteBuf frame = Unpooled.buffer();
        int checksum = RecordCodec.computeChecksum(header, header.length);
        new FramePrefix(Priority.CONTROL, header.length, headerLength, payloadLength, checksum).writeTo(frame);
        return ByteBufUtil.getBytes(frame.writeBytes(header));
    }

    private static Transport createTransport(String secret) {
        return new Transport(
                TestNodes.createOptions("node", 0, secret, Map.of("transport.threads", "1")), new Metrics());
    }

    private CompletableFuture<Empty> sendPing(Transport client) {
        return client.connect(server.getAddress()).call(PING, Empty.INSTANCE, Duration.ofSeconds(30));
    }

    private static NodeOptions createExposedOptions(Map<String, String> settings) {
        return new NodeOptions(
                "node", Path.of("node"), "0.0.0.0", "node", 0, 0, "secret", List.of(), new Configuration(settings));
    }
}
