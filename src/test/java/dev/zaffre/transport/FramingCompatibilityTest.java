package dev.zaffre.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.Json;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Every release must read these bytes of every other, if only to name the versions in its refusal. */
class FramingCompatibilityTest {
    private static final Handshake.Hello HELLO = new Handshake.Hello(11, new Peer("worker-0", 1L << 40), "ab", 10, 10);

    record Sample(
            boolean flag,
            long number,
            double fraction,
            String text,
            List<Integer> list,
            Map<String, Long> map,
            Priority constant) {}

    @Test
    void theHandshakeKeepsItsBytes() throws IOException {
        ByteBuf prefix = Unpooled.buffer();
        new FramePrefix(Priority.CONTROL, 1, 2, 3, 4).writeTo(prefix);

        assertThat(ByteBufUtil.hexDump(prefix)).isEqualTo("000000000100000002000000030000000488076606");
        assertThat(HexFormat.of().formatHex(Envelope.encode(Envelope.Kind.HANDSHAKE, 0, "", HELLO)))
                .isEqualTo("0000003e0602160224040210776f726b65722d30028080808080400204616202140214");
        assertThat(HexFormat.of().formatHex(Json.BINARY.writeValueAsBytes(HELLO)))
                .as("the authenticated form")
                .isEqualTo(
                        "3a290a01fa8d6e65776573745f76657273696f6ed68370656572fa866e6f64655f696447776f726b65722d308a696e6361726e6174696f6e2501000000000080fb846e6f6e63654161628d6f6c646573745f76657273696f6ed48e636c75737465725f76657273696f6ed4fb");
    }

    @Test
    void valuesKeepTheirBytes() {
        Sample sample = new Sample(true, -300, 0.5, "\u00e9", List.of(1, 200), Map.of("k", 1L << 50), Priority.CONTROL);

        assertThat(HexFormat.of().formatHex(Envelope.encode(Envelope.Kind.REQUEST, 7, "type", sample)))
                .isEqualTo(
                        "040e0874797065560e020202d7040280808080808080e07f0204c3a902040202029003020202026b0280808080808080040200");
    }
}
