package dev.zaffre.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchEncoder;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.Work;
import dev.zaffre.exchange.StreamMessages.Data;
import dev.zaffre.exchange.StreamMessages.End;
import dev.zaffre.exchange.StreamMessages.StreamId;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.testing.OperatorHarness;
import dev.zaffre.transport.Connection;
import dev.zaffre.transport.Payloads;
import dev.zaffre.transport.TestNodes;
import dev.zaffre.transport.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class InboundStreamsTest {
    private static final int TASK_ID = 0;
    private static final int INPUT_COUNT = 3;
    private static final int FRAMES_PER_INPUT = 3;
    private static final int TASK_WINDOW = 1 << 20;

    private final Transport transport = TestNodes.startTransport("receiver");
    private final Connection connection = transport.connect(transport.getAddress());
    private final OperatorHarness harness = new OperatorHarness(1);
    private final ByteBuf payload = encodeOneRow();
    private final MemoryPool pool = new MemoryPool("worker.memory_limit", 1 << 20);
    private final MemoryContext memory = pool.createContext();
    private final AttemptExchanges exchanges = new AttemptExchanges("query", TASK_WINDOW);

    @AfterEach
    void assertEverythingIsReleased() {
        exchanges.close();
        assertThat(pool.getUsedBytes()).isZero();
        assertThat(payload.release()).as("no other reference is left").isTrue();
        harness.close();
        transport.close();
    }

    @ParameterizedTest
    @EnumSource(names = {"ARRIVAL", "SEQUENTIAL"})
    void noFrameIsLostWhereverArrivalsFallBetweenTheConsumersSteps(InputOrder order) {
        for (int seed = 0; seed < 500; seed++) {
            Random random = new Random(seed);
            List<Data> messages = createMessages(random);
            Inbox inbox = new Inbox();
            InboundStreams streams = new InboundStreams(inbox, INPUT_COUNT, TASK_WINDOW, memory);
            FrameCursor cursor = streams.openAll(order);
            List<Integer> frameIds = new ArrayList<>();
            CompletableFuture<?> blocker = null;
            while (!cursor.isFinished()) {
                boolean isBlocked = blocker != null && !blocker.isDone();
                if (!messages.isEmpty() && (isBlocked || random.nextBoolean())) {
                    offer(inbox, messages.removeLast());
                } else if (random.nextBoolean()) {
                    blocker = cursor.getBlocker();
                } else if (cursor.poll() instanceof Frame frame) {
                    frameIds.add(frame.tag().sourceId());
                }
                assertThat(messages.isEmpty() && blocker != null && !blocker.isDone())
                        .as("blocked after the last message, seed %d", seed)
                        .isFalse();
            }
            cursor.releaseFrame();

            assertThat(streams.getCoverage()).isEqualTo(SplitCoverage.ofScan(0, SplitSet.ofRange(0, INPUT_COUNT)));
            assertThat(
                            order == InputOrder.SEQUENTIAL
                                    ? frameIds
                                    : frameIds.stream().sorted().toList())
                    .as("seed %d", seed)
                    .isEqualTo(IntStream.range(0, INPUT_COUNT * FRAMES_PER_INPUT)
                            .boxed()
                            .toList());
        }
    }

    @Test
    void anEndMarkerThatCountsMoreRowsThanArrivedIsAnError() {
        FrameCursor cursor = exchanges.openInput(TASK_ID, 1, memory).openOne(0);
        offer(exchanges.getInbox(TASK_ID), createFrame(0, 0, new End(2, SplitCoverage.NONE, Work.NONE)));

        assertThatThrownBy(cursor::poll).hasMessageContaining("ended after 1 of 2 rows");
        assertThat(cursor.isFinished()).isFalse();
        cursor.releaseFrame();
    }

    @Test
    void anInputAwaitsItsFirstMessageUntilOneArrivesOrTheAttemptEnds() {
        FrameCursor cursor = exchanges.openInput(TASK_ID, 2, memory).openOne(0);
        assertThat(exchanges.awaitsFirstMessage(TASK_ID, 0)).isTrue();
        offer(exchanges.getInbox(TASK_ID), createFrame(0, 0, null));
        assertThat(exchanges.awaitsFirstMessage(TASK_ID, 0)).isFalse();
        assertThat(cursor.poll()).isNotNull();
        cursor.releaseFrame();
        assertThat(exchanges.awaitsFirstMessage(TASK_ID, 0)).isFalse();
        assertThat(exchanges.awaitsFirstMessage(TASK_ID, 1)).isTrue();
        exchanges.close();
        assertThat(exchanges.awaitsFirstMessage(TASK_ID, 1)).isFalse();
    }

    @Test
    void aFrameThatArrivesAfterTheCloseIsNeitherHeldNorAccounted() {
        exchanges.openInput(TASK_ID, 1, memory);
        Inbox inbox = exchanges.getInbox(TASK_ID);
        offer(inbox, createFrame(0, 0, null));
        assertThat(pool.getUsedBytes()).isEqualTo(payload.readableBytes());

        exchanges.close();
        offer(inbox, createFrame(0, 1, null));
        offer(exchanges.getInbox(TASK_ID), createFrame(0, 2, null));

        assertThat(pool.getUsedBytes()).isZero();
        assertThat(payload.refCnt()).isOne();
    }

    @Test
    void aBackupReadsTheStreamsThatHaveArrivedCompletely() {
        for (int seed = 0; seed < 50; seed++) {
            List<Data> messages = createMessages(new Random(seed));
            int incompleteInput = messages.removeLast().stream().inputIndex();
            ReceivedStreams received = new ReceivedStreams();
            messages.forEach(message ->
                    received.addMessage(connection, message, message.tag() == null ? Unpooled.EMPTY_BUFFER : payload));
            assertThat(received.listCompleteInputs()).hasSize(INPUT_COUNT - 1).doesNotContain(incompleteInput);

            int source = (incompleteInput + 1) % INPUT_COUNT;
            InboundStreams streams = exchanges.openInput(seed, 1, memory);
            exchanges.replayInputs(received, seed, Map.of(0, source));
            FrameCursor cursor = streams.openOne(0);
            for (int index = 0; index < FRAMES_PER_INPUT; index++) {
                assertThat(cursor.poll().tag().sourceId()).isEqualTo(source * FRAMES_PER_INPUT + index);
            }
            assertThat(cursor.poll()).isNull();
            assertThat(streams.getCoverage()).isEqualTo(SplitCoverage.ofScan(0, SplitSet.ofRange(source, source + 1)));
        }
    }

    @Test
    void aStreamWithAFrameBeyondTheRetentionLimitIsNotComplete() {
        ReceivedStreams received = new ReceivedStreams();
        received.addMessage(
                connection, createFrame(0, 0, null), Unpooled.wrappedBuffer(new byte[ReceivedStreams.MAX_BYTE_COUNT]));
        received.addMessage(connection, createFrame(0, 1, new End(2, SplitCoverage.NONE, Work.NONE)), payload);

        assertThat(received.listCompleteInputs()).isEmpty();
    }

    /** Returns the messages of every input in random order. An end marker is either alone or on the last frame. */
    private static List<Data> createMessages(Random random) {
        List<Data> messages = new ArrayList<>();
        for (int inputIndex = 0; inputIndex < INPUT_COUNT; inputIndex++) {
            End end = new End(
                    FRAMES_PER_INPUT, SplitCoverage.ofScan(0, SplitSet.ofRange(inputIndex, inputIndex + 1)), Work.NONE);
            boolean isEndAlone = random.nextBoolean();
            for (int sequence = 0; sequence < FRAMES_PER_INPUT; sequence++) {
                messages.add(createFrame(
                        inputIndex, sequence, !isEndAlone && sequence == FRAMES_PER_INPUT - 1 ? end : null));
            }
            if (isEndAlone) {
                messages.add(new Data(new StreamId("query", TASK_ID, inputIndex), FRAMES_PER_INPUT, null, end));
            }
        }
        Collections.shuffle(messages, random);
        return messages;
    }

    private static Data createFrame(int inputIndex, int sequence, @Nullable End end) {
        FrameTag tag = new FrameTag(inputIndex * FRAMES_PER_INPUT + sequence, 1, 0, false);
        return new Data(new StreamId("query", TASK_ID, inputIndex), sequence, tag, end);
    }

    private void offer(Inbox inbox, Data message) {
        inbox.offer(connection, message, message.tag() == null ? Unpooled.EMPTY_BUFFER : payload);
    }

    private ByteBuf encodeOneRow() {
        Batch batch = harness.createBatch(List.of(Type.BIGINT), List.of(List.of(7L)));
        MemoryContext scratch = harness.getFragment().memory();
        Buffer frame = scratch.allocate(BatchEncoder.getMaxEncodedSize(batch));
        int frameSize = new BatchEncoder(scratch).encode(batch, frame);
        return Payloads.copyOf(frame.asSegment().asSlice(0, frameSize));
    }
}
