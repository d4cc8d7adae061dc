package dev.zaffre.protocol.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Interval;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Numeric;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.common.TimeZones;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.storage.postgres.ParameterDecoder;
import dev.zaffre.storage.postgres.PostgresType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.List;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.BigRange;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;

/** A value of a result, bound again as a parameter, is the same value in both formats. */
class ValueFormatTest {
    private static final String MAX_UNSCALED = "99999999999999999999999999999999999999";

    @Property(seed = "1", tries = 300)
    void decimalsRoundTrip(
            @ForAll @BigRange(min = "-" + MAX_UNSCALED, max = MAX_UNSCALED) BigInteger unscaled,
            @ForAll @IntRange(max = Type.MAX_PRECISION) int scale) {
        assertRoundTrip(Type.decimal(Type.MAX_PRECISION, scale), new BigDecimal(unscaled, scale));
    }

    @Property(seed = "1", tries = 300)
    void floatingPointNumbersRoundTrip(@ForAll long bits) {
        assertRoundTrip(Type.DOUBLE, Double.longBitsToDouble(Long.reverse(bits)));
        assertRoundTrip(Type.DOUBLE, bits / 1e6);
    }

    @Property(seed = "1", tries = 300)
    void datesAndTimestampsRoundTrip(
            @ForAll @LongRange(min = -62_000_000_000_000_000L, max = 253_000_000_000_000_000L) long epochMicros) {
        assertRoundTrip(Type.TIMESTAMP, JavaValues.toDateTime(epochMicros));
        assertRoundTrip(Type.TIMESTAMPTZ, JavaValues.toInstant(epochMicros));
        assertRoundTrip(Type.DATE, JavaValues.toDateTime(epochMicros).toLocalDate());
    }

    @Property(seed = "1", tries = 300)
    void numericsAndIntervalsRoundTrip(@ForAll long digits, @ForAll short months, @ForAll short days) {
        assertRoundTrip(Type.NUMERIC, Numeric.normalize(BigDecimal.valueOf(digits, months % 400)));
        assertRoundTrip(Type.INTERVAL, new Interval(months, days, digits / 2));
    }

    @Example
    void everyTextFormKeepsItsType() {
        assertThat(ParameterDecoder.decodeValue(
                        0, PostgresType.NUMERIC.getOid(), false, StandardCharsets.UTF_8.encode("1E+2"), TimeZones.UTC))
                .isEqualTo(new BigDecimal("100"));
        assertThat(ParameterDecoder.decodeValue(
                        0, PostgresType.BYTEA.getOid(), false, StandardCharsets.UTF_8.encode("a"), TimeZones.UTC))
                .isEqualTo(new byte[] {'a'});
    }

    private static void assertRoundTrip(Type type, Object value) {
        try (MemoryContext memory = new MemoryPool("test", 1 << 24).createContext()) {
            VectorBuilder builder = new VectorBuilder(type, memory);
            JavaValues.append(builder, value);
            Vector column = builder.build();
            Buffer buffer = memory.allocate(RowEncoder.getMaxEncodedSize(new Batch(1, List.of(column))));
            for (Formats formats : List.of(Formats.TEXT, Formats.BINARY)) {
                long endAddress = new DataRowEncoder(formats, 1, ZoneId.of("America/St_Johns"))
                        .encodeRow(new Vector[] {column}, 0, buffer.address());
                ByteBuffer field = buffer.slice(0, endAddress - buffer.address())
                        .asByteBuffer()
                        .order(ByteOrder.BIG_ENDIAN)
                        .position(RowEncoder.HEADER_SIZE + Short.BYTES);
                assertThat(field.getInt()).isEqualTo(field.remaining());
                Object decoded = ParameterDecoder.decodeValue(
                        0, PostgresType.from(type).getOid(), formats.isBinary(0), field, TimeZones.UTC);
                assertThat(decoded instanceof Literal literal ? literal.getValue() : decoded)
                        .isEqualTo(value);
            }
        }
    }
}
