package dev.zaffre.protocol.flight;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.zaffre.columnar.Interval;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.sql.SqlStatement;
import dev.zaffre.testing.Fuzzer;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.channels.Channels;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.arrow.flight.impl.Flight.FlightData;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.DateMilliVector;
import org.apache.arrow.vector.Decimal256Vector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.DurationVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.Float4Vector;
import org.apache.arrow.vector.Float8Vector;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.IntervalMonthDayNanoVector;
import org.apache.arrow.vector.LargeVarCharVector;
import org.apache.arrow.vector.NullVector;
import org.apache.arrow.vector.SmallIntVector;
import org.apache.arrow.vector.TimeStampNanoVector;
import org.apache.arrow.vector.TimeStampSecTZVector;
import org.apache.arrow.vector.TimeStampSecVector;
import org.apache.arrow.vector.TinyIntVector;
import org.apache.arrow.vector.UInt4Vector;
import org.apache.arrow.vector.VarBinaryVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.VectorUnloader;
import org.apache.arrow.vector.ViewVarCharVector;
import org.apache.arrow.vector.ipc.WriteChannel;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class ParameterReaderTest {
    private static final Fuzzer FUZZER = new Fuzzer(
            "Flight parameters",
            1_500,
            Fuzzer.hasCode(ErrorCode.INVALID_REQUEST, ErrorCode.INVALID_VALUE, ErrorCode.UNSUPPORTED));

    private final BufferAllocator allocator = new RootAllocator();
    private final List<FieldVector> vectors = new ArrayList<>();
    private final List<Object> expectedValues = new ArrayList<>();

    private record Upload(byte[] schema, byte[] batch, byte[] body) {}

    @Test
    void readsEveryAcceptedType() throws IOException {
        addEveryType();

        assertThat(readValues(encodeVectors())).containsExactlyElementsOf(expectedValues);
    }

    @Test
    void namesAParameterOfAnotherType() throws IOException {
        addValue(new IntVector("", allocator), 1, vector -> vector.setSafe(0, 1));
        addValue(new UInt4Vector("", allocator), 1, vector -> vector.setSafe(0, 1));
        Upload upload = encodeVectors();

        assertThatThrownBy(() -> readValues(upload)).hasMessageContaining("parameter 2 is an unsigned integer");
    }

    @Test
    void refusesAStringThatIsNotUtf8() throws IOException {
        addValue(new VarCharVector("", allocator), "", vector -> vector.setSafe(0, new byte[] {'a', -1}));
        Upload upload = encodeVectors();

        assertThatThrownBy(() -> readValues(upload))
                .hasMessage("Parameter 1 is not valid UTF-8: byte 0xff at offset 1");
    }

    @Test
    @Tag(Fuzzer.TAG)
    void refusesMalformedMessages() throws Exception {
        addEveryType();
        Upload valid = encodeVectors();

        FUZZER.assertSurvives(valid.schema(), bytes -> bindValues(new Upload(bytes, valid.batch(), valid.body())));
        FUZZER.assertSurvives(valid.batch(), bytes -> bindValues(new Upload(valid.schema(), bytes, valid.body())));
        FUZZER.assertSurvives(valid.body(), bytes -> bindValues(new Upload(valid.schema(), valid.batch(), bytes)));
    }

    @Test
    @Tag(Fuzzer.TAG)
    void refusesMalformedHandles() throws Exception {
        addEveryType();
        byte[] handle = bindValues(encodeVectors()).toByteArray();

        new Fuzzer("statement handles", 1_500, Fuzzer.hasCode(ErrorCode.INVALID_REQUEST))
                .assertSurvives(
                        handle,
                        bytes -> assertThat(StatementHandles.decodeHandle(ByteString.copyFrom(bytes))
                                        .statement()
                                        .text())
                                .isNotNull());
    }

    private void addEveryType() {
        BigDecimal decimal = new BigDecimal("-12345678901234567890.12");
        String longText = "longer than an inline view";
        addValue(new BitVector("", allocator), true, vector -> vector.setSafe(0, 1));
        addValue(new TinyIntVector("", allocator), (byte) -8, vector -> vector.setSafe(0, -8));
        addValue(new SmallIntVector("", allocator), (short) -16, vector -> vector.setSafe(0, -16));
        addValue(new IntVector("", allocator), -32, vector -> vector.setSafe(0, -32));
        addValue(new NullVector(""), null, _ -> {});
        addValue(new BigIntVector("", allocator), -64L, vector -> vector.setSafe(0, -64));
        addValue(new Float4Vector("", allocator), 0.1f, vector -> vector.setSafe(0, 0.1f));
        addValue(new Float8Vector("", allocator), 0.1, vector -> vector.setSafe(0, 0.1));
        addValue(new DecimalVector("", allocator, 30, 2), decimal, vector -> vector.setSafe(0, decimal));
        addValue(new Decimal256Vector("", allocator, 50, 2), decimal, vector -> vector.setSafe(0, decimal));
        addValue(
                new DecimalVector("", allocator, 20, -2),
                new BigDecimal("900719925474099300"),
                vector -> vector.setSafe(0, 9007199254740993L));
        addValue(new VarCharVector("", allocator), null, vector -> vector.setNull(0));
        for (String text : List.of("", "é", longText)) {
            addValue(new VarCharVector("", allocator), text, vector -> vector.setSafe(0, text.getBytes(UTF_8)));
            addValue(new LargeVarCharVector("", allocator), text, vector -> vector.setSafe(0, text.getBytes(UTF_8)));
            addValue(new ViewVarCharVector("", allocator), text, vector -> vector.setSafe(0, text.getBytes(UTF_8)));
        }
        addValue(new VarBinaryVector("", allocator), new byte[] {-1}, vector -> vector.setSafe(0, new byte[] {-1}));
        addValue(
                new TimeStampSecTZVector("", allocator, "Asia/Tokyo"),
                Literal.of(Type.TIMESTAMPTZ, Instant.ofEpochSecond(60)),
                vector -> vector.setSafe(0, 60));
        addValue(
                new IntervalMonthDayNanoVector("", allocator),
                Literal.of(Type.INTERVAL, new Interval(1, -2, 3)),
                vector -> vector.setSafe(0, 1, -2, 3_000));
        addValue(
                new DurationVector("", FieldType.nullable(new ArrowType.Duration(TimeUnit.MILLISECOND)), allocator),
                Literal.of(Type.INTERVAL, new Interval(0, 0, -7_000)),
                vector -> vector.setSafe(0, -7));
        addValue(new DateDayVector("", allocator), LocalDate.of(1969, 12, 31), vector -> vector.setSafe(0, -1));
        addValue(new DateMilliVector("", allocator), LocalDate.of(1970, 1, 2), vector -> vector.setSafe(0, 86_400_000));
        addValue(
                new TimeStampSecVector("", allocator),
                LocalDateTime.of(1970, 1, 1, 0, 1),
                vector -> vector.setSafe(0, 60));
        addValue(
                new TimeStampNanoVector("", allocator),
                LocalDateTime.parse("1969-12-31T23:59:59.999999999"),
                vector -> vector.setSafe(0, -1));
    }

    private <T extends FieldVector> void addValue(T vector, Object expectedValue, Consumer<T> setValue) {
        vector.allocateNew();
        setValue.accept(vector);
        vectors.add(vector);
        expectedValues.add(expectedValue);
    }

    private Upload encodeVectors() throws IOException {
        try (VectorSchemaRoot root = new VectorSchemaRoot(vectors)) {
            root.setRowCount(1);
            try (ArrowRecordBatch batch = new VectorUnloader(root).getRecordBatch()) {
                ByteString.Output body = ByteString.newOutput();
                MessageSerializer.writeBatchBuffers(new WriteChannel(Channels.newChannel(body)), batch);
                return new Upload(
                        ByteString.copyFrom(MessageSerializer.serializeMetadata(root.getSchema(), IpcOption.DEFAULT))
                                .toByteArray(),
                        ByteString.copyFrom(MessageSerializer.serializeMetadata(batch, IpcOption.DEFAULT))
                                .toByteArray(),
                        body.toByteString().toByteArray());
            }
        }
    }

    private static ByteString bindValues(Upload upload) {
        return StatementHandles.encodeHandle(SqlStatement.create("SELECT ?", readValues(upload)), Set.of(), Set.of());
    }

    private static List<Object> readValues(Upload upload) {
        ParameterReader reader = new ParameterReader();
        reader.readMessage(FlightData.newBuilder()
                .setDataHeader(ByteString.copyFrom(upload.schema()))
                .build());
        reader.readMessage(FlightData.newBuilder()
                .setDataHeader(ByteString.copyFrom(upload.batch()))
                .setDataBody(ByteString.copyFrom(upload.body()))
                .build());
        return reader.getValues();
    }
}
