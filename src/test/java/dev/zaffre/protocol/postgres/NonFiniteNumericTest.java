package dev.zaffre.protocol.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.TimeZones;
import dev.zaffre.storage.postgres.ParameterDecoder;
import dev.zaffre.storage.postgres.PostgresType;
import java.nio.ByteBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NonFiniteNumericTest {
    @ParameterizedTest
    @CsvSource({"0xC000, NaN", "0xD000, Infinity", "0xF000, -Infinity"})
    void aNonFiniteNumericIsDecodedAsADouble(int sign, String text) {
        int oid = PostgresType.NUMERIC.getOid();
        ByteBuffer bytes = ByteBuffer.allocate(8).putChar(4, (char) sign);
        assertThat(ParameterDecoder.decodeValue(0, oid, true, bytes, TimeZones.UTC))
                .isEqualTo(Double.valueOf(text));
        assertThat(ParameterDecoder.decodeValue(0, oid, false, UTF_8.encode(text), TimeZones.UTC))
                .isEqualTo(Double.valueOf(text));
    }
}
