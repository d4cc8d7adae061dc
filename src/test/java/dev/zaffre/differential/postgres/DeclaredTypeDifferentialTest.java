package dev.zaffre.differential.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGStatement;
import org.postgresql.util.PGobject;

/** Binds values with a declared type. The driver sends {@code ?} as {@code $1}, which repeats the parameter. */
@EnabledIf(PostgresServer.IS_REQUIRED_OR_INSTALLED)
class DeclaredTypeDifferentialTest extends ParameterDifferentialFixture {
    private static final String TOKEN = "123e4567-e89b-12d3-a456-426614174101";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            jsonb   | {"b":2,"a":1}    | SELECT jsonb_build_object('meta', ?)::text
            json    | {"b":2,"a":1}    | SELECT json_build_array(?)::text
            jsonb   | {"b":2,"a":1}    | SELECT ? = '{"a":1,"b":2}'
            jsonb   | {"b":2,"a":1}    | SELECT ?
            jsonb   |                  | SELECT pg_typeof(?)::text
            jsonb   | {"b":2,"a":1}    | SELECT ?, count(*) FROM sample GROUP BY 1 ORDER BY 1
            time    | 10:00            | SELECT ? < '9:00'
            time    | 23:30            | SELECT (? + INTERVAL '1 hour')::text
            time    | 3:00             | SELECT id FROM sample JOIN (VALUES (?)) v(t) ON sold_at::time = t
            uuid    | TOKEN            | SELECT id FROM sample JOIN (VALUES (?)) v(t) ON token = t
            uuid    | TOKEN            | SELECT ?
            _uuid   | {TOKEN}          | SELECT id FROM sample JOIN unnest(?) v(t) ON token = t
            _jsonb  | {5,null}         | SELECT to_jsonb(?)::text
            text    | 007              | SELECT concat(?::int, ' ', $1)
            varchar | 2026-01-02 10:00 | SELECT concat(?::date, ' ', $1::timestamp)
            _int4   |                  | SELECT ?::text
            _text   |                  | SELECT cardinality(?::text[])
            _int4   |                  | SELECT count(*) FROM sample WHERE (id = ANY(?)) IS NULL
            _int4   | {}               | SELECT pg_typeof(?)::text
            _int4   | {NULL}           | SELECT pg_typeof(?)::text
            text    | new              | `SELECT (ARRAY['old'] || ?)::text`
            varchar | {x,y}            | `SELECT (? || ARRAY['old'])::text`
            varchar | {"a": 1}         | `SELECT to_jsonb(id) || ? FROM sample WHERE id = 1`
            varchar | ab               | `SELECT 'c'::bytea || ?`
            uuid    | TOKEN            | `SELECT (ARRAY[token] || ?)::text FROM sample WHERE id = 2`
            uuid    | TOKEN            | SELECT coalesce(t, token)::text FROM sample, (VALUES (?)) v(t) WHERE id = 2
            time    | 10:00            | SELECT ? < INTERVAL '11 hours'
            bpchar  | `1  `            | SELECT id FROM sample WHERE id::text = ?
            bytea   | ä\\\\\\001b        | SELECT ?::text
            jsonb   | {"b":2,"a":1}    | `SELECT id::text || ? FROM sample WHERE id = 1`
            jsonb   | [1.50]           | SELECT ? = '[1.5]'
            """)
    void aParameterKeepsItsDeclaredType(String type, String text, String sql) throws SQLException {
        PGobject value = createValue(type, text);
        List<String> expectedRows = readRows(server.getConnection(), sql, value);

        for (int execution = 0; execution < EXECUTION_COUNT; execution++) {
            assertThat(readRows(connection, sql, value)).isEqualTo(expectedRows);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            varchar | 1          | id = ?
            varchar | 2026-01-02 | sale_date BETWEEN ? AND $1 + 0
            uuid    | TOKEN      | token::text = ?
            uuid    | TOKEN      | token::text::bytea = ?
            uuid    | TOKEN      | token::text IN (VALUES (?))
            time    | 01:00:00   | sold_at::time::text = ?
            time    | 01:00:00   | sold_at::time::text IN (SELECT id::text FROM sample UNION ALL SELECT ?)
            _time   | {01:00:00} | ARRAY[sold_at::time::text] && ?
            _uuid   | {TOKEN}    | token::bytea IN (SELECT unnest(?))
            jsonb   | 1          | id::text = ?
            jsonb   | 1          | `'x' || id = 'x' || ?`
            """)
    void aParameterWhoseTypeDoesNotFitTakesThatOfItsContext(String type, String text, String condition)
            throws SQLException {
        assertThat(readRows(connection, "SELECT id FROM sample WHERE " + condition, createValue(type, text)))
                .containsExactly("1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            uuid  | TOKEN | token
            time  | 1:00  | sold_at::time
            jsonb | 1     | to_jsonb(id)
            """)
    void aNewTableHasTheDeclaredType(String type, String text, String key) throws SQLException {
        try (var creation = connection.prepareStatement("CREATE TABLE keys_%s AS SELECT ? AS k".formatted(type))) {
            creation.setObject(1, createValue(type, text));
            creation.execute();
        }

        assertThat(readRows(connection, "SELECT id FROM sample JOIN keys_%s ON k = %s".formatted(type, key), ""))
                .containsExactly("1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {1.2345} | SELECT concat(?::numeric(5,1)[], $1::numeric(9,4)[])
            {0.14}   | SELECT count(*) FROM sample WHERE ARRAY[amount::numeric(5,1)] = ?
            {0.1}    | SELECT count(*) FROM sample WHERE ARRAY[amount::numeric(5,1)] = ?
            {0.14}   | SELECT count(*) FROM sample WHERE ARRAY[amount::numeric(5,1)] @> ?
            {123456} | SELECT count(*) FROM sample WHERE ARRAY[amount::numeric(5,1)] && ?
            """)
    void theTextOfAnArrayIsNotRoundedToTheScaleOfItsContext(String text, String sql) throws SQLException {
        assertThat(readRows(connection, sql, text)).isEqualTo(readRows(server.getConnection(), sql, text));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            jsonb  | {"a"              | SELECT jsonb_build_array(?)
            jsonb  | "\\ud800"         | SELECT ?
            text   | {"\\udc00": 1}    | SELECT ?::jsonb
            json   | ["\\ud800"]       | SELECT ? ->> 0
            json   | {"\\ud800": 1}    | SELECT json_object_keys(?)
            float8 | 1e400             | SELECT ?
            float4 | -1e39             | SELECT ?
            """)
    void aValueThatItsTypeCannotHoldIsRefused(String type, String text, String sql) {
        for (Connection database : List.of(server.getConnection(), connection)) {
            assertThatThrownBy(() -> readRows(database, sql, createValue(type, text)))
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            error -> assertThat(error.getSQLState()).matches("22.*|42000"));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            jsonb | {"name":"Ann","id":1} | INSERT INTO notes VALUES (?)
            jsonb | {"name":"Ann","id":1} | INSERT INTO notes VALUES (?::text)
            jsonb | {"name":"Ann","id":1} | INSERT INTO notes SELECT ?
            jsonb | {"name":"Ann","id":1} | UPDATE notes SET body = ?
            time  | 10:00:00.500000       | INSERT INTO notes VALUES (?)
            time  | 10:00:00.500000       | INSERT INTO notes SELECT ?
            json  | {"a": NaN}            | INSERT INTO notes VALUES (?)
            json  | {"a": NaN}            | INSERT INTO notes SELECT ?
            """)
    void aTextColumnMatchesTheParameterThatItWasWrittenWith(String type, String text, String sql) throws SQLException {
        executeSql(connection, "DROP TABLE IF EXISTS notes; CREATE TABLE notes AS SELECT 'none' AS body");
        PGobject value = createValue(type, text);
        try (var write = connection.prepareStatement(sql)) {
            write.setObject(1, value);
            write.execute();
        }

        for (String condition : List.of("body = ?", "body = ?::text")) {
            assertThat(readRows(connection, "SELECT body FROM notes WHERE " + condition, value))
                    .containsExactly(text);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            jsonb | {"b":2.0,"a":1} | SELECT * FROM (VALUES (?)) v
            jsonb | {"b":2.0,"a":1} | SELECT (SELECT ?)
            jsonb | {"b":2.0,"a":1} | SELECT unnest(ARRAY[?])
            jsonb | {"b":2.0,"a":1} | SELECT coalesce(nullif(body, body), ?) FROM letters
            time  | 9:00:00.50      | SELECT (SELECT ?)
            time  | 9:00:00.50      | SELECT CASE WHEN body = 'none' THEN ? END FROM letters
            """)
    void aTextColumnMatchesAParameterThatAnExpressionHasNormalized(String type, String text, String query)
            throws SQLException {
        executeSql(connection, "DROP TABLE IF EXISTS letters; CREATE TABLE letters AS SELECT 'none' AS body");
        PGobject value = createValue(type, text);
        try (var write = connection.prepareStatement("INSERT INTO letters " + query)) {
            write.setObject(1, value);
            write.execute();
        }

        for (String condition : List.of("body = ?", "body <> ?", "body IN (SELECT ?)", "body = ANY (ARRAY[?])")) {
            assertThat(readRows(connection, "SELECT count(*) FROM letters WHERE " + condition, value))
                    .as(condition)
                    .containsExactly("1");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sold_at::time::text = ?",
                "length(?) = 8 AND id = 1",
                "coalesce(nullif(id::text, '1'), ?) = '01:00:00'"
            })
    void theContextOfOneParameterDoesNotChangeTheTypeOfAnother(String condition) throws SQLException {
        try (var query = connection.prepareStatement(
                "SELECT jsonb_build_object('limits', ?)::text FROM sample WHERE " + condition)) {
            query.setObject(1, createValue("jsonb", "{\"daily\":1}"));
            query.setObject(2, createValue("time", "01:00:00"));
            try (var rows = query.executeQuery()) {
                assertThat(rows.next()).isTrue();
                assertThat(rows.getString(1)).isEqualTo("{\"limits\": {\"daily\": 1}}");
            }
        }
    }

    @Test
    void anArrayOfUuidsIsStoredInItsColumn() throws SQLException {
        executeSql(connection, "CREATE TABLE token_lists (tokens uuid[])");
        try (var write = connection.prepareStatement("INSERT INTO token_lists VALUES (?)")) {
            write.setObject(1, createValue("_uuid", "{TOKEN}"));
            write.execute();
        }

        assertThat(readRows(connection, "SELECT id FROM sample, token_lists WHERE token = ANY (tokens)", ""))
                .containsExactly("1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            {x,y}   ; ARRAY['old'] || ?
            {}      ; ARRAY[quantity] @> ?
            {7}     ; array_cat(ARRAY[quantity], ?)
            {TOKEN} ; ARRAY[token] || ?
            {1.0}   ; ARRAY[to_jsonb(id)] || ?
            {9:00}  ; ARRAY[sold_at::time] || ?
            """)
    void aParameterWhoseContextIsAnArrayIsDescribedAsOne(String text, String expression) throws SQLException {
        String sql = "SELECT (%s)::text FROM sample WHERE id = 1".formatted(expression);
        List<String> outcomes = new ArrayList<>();
        for (Connection database : List.of(server.getConnection(), connection)) {
            try (var query = database.prepareStatement(sql)) {
                String typeName = query.getParameterMetaData().getParameterTypeName(1);
                query.setObject(1, text.replace("TOKEN", TOKEN), Types.OTHER);
                try (var rows = query.executeQuery()) {
                    assertThat(rows.next()).isTrue();
                    outcomes.add(typeName + " " + rows.getString(1));
                }
            }
        }
        assertThat(outcomes.getLast()).isEqualTo(outcomes.getFirst());
    }

    /** asyncpg encodes a value as the described type, and cannot encode these arrays. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            ARRAY[1] || ?                 ; int4    ; 5          ; {1,5}
            ARRAY[1] || ?                 ; int4    ;            ; {1,NULL}
            ? || ARRAY[1::bigint]         ; int8    ; 5          ; {5,1}
            ARRAY[1] || 2 || ?            ; int4    ; 5          ; {1,2,5}
            ARRAY[1.5] || ?               ; numeric ; 2.5        ; {1.5,2.5}
            ARRAY[true] || ?              ; bool    ; false      ; {t,f}
            ARRAY[DATE '2024-01-01'] || ? ; date    ; 2024-02-29 ; {2024-01-01,2024-02-29}
            """)
    void aParameterThatIsConcatenatedWithAnArrayIsDescribedAsItsElement(
            String expression, String expectedTypeName, String text, String expectedArray) throws SQLException {
        try (var query = connection.prepareStatement("SELECT (%s)::text".formatted(expression))) {
            query.unwrap(PGStatement.class).setPrepareThreshold(1);
            assertThat(query.getParameterMetaData().getParameterTypeName(1)).isEqualTo(expectedTypeName);
            query.setObject(1, text, Types.OTHER);
            try (var rows = query.executeQuery()) {
                assertThat(rows.next()).isTrue();
                assertThat(rows.getString(1)).isEqualTo(expectedArray);
            }
        }
    }

    @Test
    void aSurrogatePairAndAnInfinityAreValid() throws SQLException {
        assertThat(readRows(connection, "SELECT ? ->> 0", createValue("jsonb", "[\"\\ud83d\\ude00\"]")))
                .containsExactly(Character.toString(0x1F600));
        assertThat(readRows(connection, "SELECT ?::text", createValue("float8", "-inf")))
                .containsExactly("-Infinity");
    }

    private static PGobject createValue(String type, String text) throws SQLException {
        PGobject value = new PGobject();
        value.setType(type);
        value.setValue(text == null ? null : text.replace("TOKEN", TOKEN));
        return value;
    }
}
