package dev.zaffre.protocol.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.SqlState;
import dev.zaffre.common.TimeZones;
import dev.zaffre.protocol.postgres.MessageDecoder.Frame;
import dev.zaffre.sql.QueryPlanner;
import dev.zaffre.sql.RetailCatalog;
import dev.zaffre.sql.SqlStatement;
import dev.zaffre.sql.ast.ParsedStatement;
import dev.zaffre.sql.parser.Parser;
import dev.zaffre.storage.postgres.ParameterDecoder;
import dev.zaffre.storage.postgres.PostgresType;
import dev.zaffre.testing.Fuzzer;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Feeds mutations of valid input to the decoders and parsers that precede the planner. */
@Tag(Fuzzer.TAG)
class PostgresFuzzTest {
    private static final String STARTUP = encodeMessage("", "\0\3\0\0user\0ann\0\0");
    private static final Fuzzer FUZZER = new Fuzzer(
            "PostgreSQL input", 500, error -> ClientErrors.convertFailure(error).getState() != SqlState.INTERNAL_ERROR);

    @Test
    void messagesAreDecodedOrRefused() throws Exception {
        byte[] input = toBytes(STARTUP
                + encodeMessage("p", "token\0")
                + encodeMessage("Q", "SELECT 1\0")
                + encodeMessage("P", "s\0SELECT $1\0\0\1\0\0\0\27")
                + encodeMessage("B", "p\0s\0\0\1\0\1\0\2\0\0\0\4abcd\377\377\377\377\0\0")
                + encodeMessage("D", "Pp\0")
                + encodeMessage("E", "p\0\0\0\0\7")
                + encodeMessage("C", "Ss\0")
                + encodeMessage("S", ""));
        assertThat(decodeMessages(input)).hasSize(9).contains(new FrontendMessage.Execute("p", 7));
        FUZZER.assertSurvives(input, PostgresFuzzTest::decodeMessages);
    }

    @Test
    void aLargeMessageBeforeAuthenticationIsRefusedByItsHeader() {
        assertThatThrownBy(() -> decodeMessages(toBytes(STARTUP + "p\0\1\0\0")))
                .hasMessageContaining("length is 65536, expected 4 to 8192");
    }

    @Test
    void plaintextAfterATlsRequestIsRefused() {
        assertThatThrownBy(() -> decodeMessages(toBytes(encodeMessage("", "\4\322\26/") + STARTUP)))
                .hasMessageContaining("follow the message EncryptionRequest");
    }

    @Test
    void parameterValuesAreBoundOrRefused() throws Exception {
        fuzzParameter(PostgresType.NUMERIC, Formats.BINARY, "\0\2\0\0\100\0\0\2\0\14\23\10");
        fuzzParameter(PostgresType.DATE, Formats.BINARY, "\0\0\0\1");
        fuzzParameter(PostgresType.TIMESTAMP, Formats.BINARY, "\0\0\0\0\0\0\0\1");
        fuzzParameter(PostgresType.NUMERIC, Formats.TEXT, "-12.5e3");
        fuzzParameter(PostgresType.BYTEA, Formats.TEXT, "\\x00ff");
        fuzzParameter(PostgresType.TIMESTAMPTZ, Formats.TEXT, "2026-03-01 08:30:00.5+09:30");
        FUZZER.assertSurvives(
                toBytes("{a b,NULL,\"c\\\"\"}"),
                input -> ArrayDecoder.decodeArray(
                        0, PostgresType.TEXT, /* isBinary= */ false, ByteBuffer.wrap(input), TimeZones.UTC));
        FUZZER.assertSurvives(
                toBytes("\0\0\0\1\0\0\0\0\0\0\0\25\0\0\0\1\0\0\0\1\0\0\0\2\0\7"),
                input -> ArrayDecoder.decodeArray(
                        0, PostgresType.INT2, /* isBinary= */ true, ByteBuffer.wrap(input), TimeZones.UTC));
    }

    @Test
    void statementsAreParsedAndPlannedOrRefused() throws Exception {
        QueryPlanner planner = new QueryPlanner(new RetailCatalog(), Configuration.DEFAULTS);
        FUZZER.assertSurvives(toBytes("""
                BEGIN READ ONLY; SET a TO 1, b; SHOW TIME ZONE; FETCH 3 IN c; COPY (SELECT $1::timestamptz) TO STDOUT (FORMAT csv, HEADER);
                DECLARE c CURSOR FOR SELECT version(), c.oid::pg_catalog.regclass, (current_schemas(true))[1], (SELECT indkey[1]::text FROM pg_index)
                FROM pg_catalog.pg_class c, information_schema.tables UNION SELECT format_type(1, 2), '1', 'b', 'c' FROM pg_enum ORDER BY 1"""), input -> {
            for (ParsedStatement statement : Parser.parseScript(new String(input, UTF_8))) {
                var _ = Command.from(statement).findQuery().map(query -> planner.describe(query.sql()));
            }
        });
    }

    private static void fuzzParameter(PostgresType type, Formats formats, String value) throws Exception {
        FUZZER.assertSurvives(
                toBytes(value),
                input -> SqlStatement.create(
                        "",
                        List.of(ParameterDecoder.decodeValue(
                                0, type.getOid(), formats.isBinary(0), ByteBuffer.wrap(input), TimeZones.UTC))));
    }

    @CanIgnoreReturnValue
    private static List<FrontendMessage> decodeMessages(byte[] input) {
        EmbeddedChannel channel = new EmbeddedChannel(new MessageDecoder(_ -> {}));
        channel.writeInbound(Unpooled.wrappedBuffer(input));
        return channel.inboundMessages().stream()
                .map(frame -> ((Frame) frame).message())
                .toList();
    }

    private static String encodeMessage(String type, String body) {
        return type + "\0\0\0" + (char) (Integer.BYTES + body.length()) + body;
    }

    private static byte[] toBytes(String text) {
        return text.getBytes(StandardCharsets.ISO_8859_1);
    }
}
