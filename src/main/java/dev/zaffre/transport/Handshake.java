package dev.zaffre.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.zaffre.common.ClusterVersions;
import dev.zaffre.common.Json;
import dev.zaffre.transport.codec.Ignorable;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Mutual challenge-response authentication. Each side sends a {@link Hello} with a nonce, then an HMAC of its role and
 * both hellos. The accepting side proves last, so a stranger gets no material for guessing the secret. Nodes without a
 * secret use the empty one.
 */
final class Handshake {

    private static final String ALGORITHM = "HmacSHA256";
    private static final SecureRandom RANDOM = new SecureRandom();

    /** Both sides authenticate all of it, and every release must read it, so neither it nor {@link Peer} may change. */
    record Hello(
            int newestVersion,
            Peer peer,
            String nonce,
            @Ignorable int oldestVersion,
            @Ignorable int clusterVersion) {
        Hello {
            requireNonNull(peer, "peer");
        }

        /** The releases before {@link ClusterVersions#FIRST} send only one version. */
        VersionOffer toOffer() {
            return new VersionOffer(
                    new ClusterVersions(oldestVersion == 0 ? newestVersion : oldestVersion, newestVersion),
                    clusterVersion);
        }
    }

    record Proof(String hmac) {
        Proof {
            requireNonNull(hmac, "hmac");
        }
    }

    private final SecretKeySpec key;
    private final boolean isInitiator;
    private final Hello ownHello;
    private @Nullable Hello peerHello;
    private int protocolVersion;

    Handshake(Peer self, VersionOffer offer, @Nullable String secret, boolean isInitiator) {
        this.key = new SecretKeySpec(("zaffre:" + (secret == null ? "" : secret)).getBytes(UTF_8), ALGORITHM);
        this.isInitiator = isInitiator;
        byte[] nonce = new byte[16];
        RANDOM.nextBytes(nonce);
        this.ownHello = new Hello(
                offer.supported().newest(),
                self,
                HexFormat.of().formatHex(nonce),
                offer.supported().oldest(),
                offer.clusterVersion());
    }

    static long createIncarnation() {
        return Incarnations.createIncarnation(System.currentTimeMillis(), RANDOM.nextLong());
    }

    /** Returns the negotiated version, once the peer is authenticated. */
    int getProtocolVersion() {
        return protocolVersion;
    }

    void sendHello(Channel channel) {
        sendRecord(channel, ownHello);
    }

    /** Returns the peer once it is authenticated, and null while another message is needed. */
    @Nullable
    Peer receiveMessage(Channel channel, Envelope envelope) throws IOException, GeneralSecurityException {
        if (envelope.kind() != Envelope.Kind.HANDSHAKE) {
            throw new IOException("Received a " + envelope.kind() + " message before authentication");
        }
        if (peerHello == null) {
            peerHello = envelope.readBody(Hello.class);
            protocolVersion = ownHello.toOffer().negotiateVersion("the peer", peerHello.toOffer());
            if (isInitiator) {
                sendRecord(channel, new Proof(computeHmac(true, ownHello, peerHello)));
            }
            return null;
        }
        byte[] expected = computeHmac(!isInitiator, peerHello, ownHello).getBytes(UTF_8);
        if (!MessageDigest.isEqual(
                expected, envelope.readBody(Proof.class).hmac().getBytes(UTF_8))) {
            throw new IOException("Authentication failed: the peer has a different secret");
        }
        if (!isInitiator) {
            sendRecord(channel, new Proof(computeHmac(false, ownHello, peerHello)));
        }
        return peerHello.peer();
    }

    private String computeHmac(boolean isProverInitiator, Hello prover, Hello verifier)
            throws IOException, GeneralSecurityException {
        Mac mac = Mac.getInstance(ALGORITHM);
        mac.init(key);
        byte[] transcript = Json.BINARY.writeValueAsBytes(List.of(isProverInitiator, prover, verifier));
        return HexFormat.of().formatHex(mac.doFinal(transcript));
    }

    private static void sendRecord(Channel channel, Object header) {
        byte[] envelope = Envelope.encode(Envelope.Kind.HANDSHAKE, 0, "", header);
        new FrameEncoder(new Message(Priority.CONTROL, envelope, Unpooled.EMPTY_BUFFER)).writeFrame(channel);
        channel.flush();
    }
}
