package dev.zaffre.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class FrameDecoderTest {
    @Property(tries = 30, seed = "2")
    void reassemblesInterleavedFramesFromAnySplitOfTheStream(@ForAll long seed) {
        Random random = new Random(seed);
        List<Message> messages = new ArrayList<>();
        for (Priority priority : Priority.values()) {
            ByteBuf payload = Unpooled.wrappedBuffer(generateBytes(random, random.nextInt(1 << random.nextInt(20))));
            messages.add(new Message(
                    priority, generateBytes(random, 1 + random.nextInt(1 << random.nextInt(20))), payload));
        }
        ByteBuf stream = encodeMessages(messages, random);

        EmbeddedChannel receiver = createReceiver();
        while (stream.isReadable()) {
            int length = Math.min(stream.readableBytes(), 1 + random.nextInt(1 << random.nextInt(16)));
            receiver.writeInbound(stream.readRetainedSlice(length));
        }

        assertThat(receiver.inboundMessages()).hasSameSizeAs(messages);
        for (Message actual = receiver.readInbound(); actual != null; actual = receiver.readInbound()) {
            Message expected = messages.get(actual.priority().ordinal());
            assertThat(actual.header()).isEqualTo(expected.header());
            assertThat(ByteBufUtil.equals(actual.payload(), expected.payload())).isTrue();
            actual.payload().release();
        }
    }

    @Test
    void detectsEveryFlippedBitOfPrefixAndHeader() {
        Random random = new Random(1);
        Message message = new Message(Priority.BULK, generateBytes(random, 20), Unpooled.EMPTY_BUFFER);
        ByteBuf stream = encodeMessages(List.of(message), random);
        for (int bitIndex = 0; bitIndex < 8 * stream.readableBytes(); bitIndex++) {
            ByteBuf damaged = stream.copy().setByte(bitIndex / 8, stream.getByte(bitIndex / 8) ^ (1 << (bitIndex % 8)));
            EmbeddedChannel receiver = createReceiver();
            assertThatThrownBy(() -> receiver.writeInbound(damaged)).isInstanceOf(IOException.class);
            assertThat(receiver.inboundMessages()).isEmpty();
        }
    }

    private static ByteBuf encodeMessages(List<Message> messages, Random random) {
        EmbeddedChannel sender = new EmbeddedChannel();
        List<FrameEncoder> encoders = new ArrayList<>();
        for (Message message : messages) {
            message.payload().retain();
            encoders.add(new FrameEncoder(message));
        }
        while (!encoders.isEmpty()) {
            int index = random.nextInt(encoders.size());
            if (encoders.get(index).writeFrame(sender)) {
                encoders.remove(index);
            }
        }
        sender.flush();
        ByteBuf stream = Unpooled.buffer();
        for (ByteBuf part = sender.readOutbound(); part != null; part = sender.readOutbound()) {
            stream.writeBytes(part);
            part.release();
        }
        return stream;
    }

    private static EmbeddedChannel createReceiver() {
        FrameDecoder decoder = new FrameDecoder();
        decoder.allowLargeMessages();
        return new EmbeddedChannel(decoder);
    }

    private static byte[] generateBytes(Random random, int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
