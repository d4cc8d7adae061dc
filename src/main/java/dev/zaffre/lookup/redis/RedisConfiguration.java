package dev.zaffre.lookup.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.google.common.hash.Hashing;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Json;
import dev.zaffre.common.ZaffreException;
import io.lettuce.core.ClientOptions;
import io.lettuce.core.RedisURI;
import io.lettuce.core.SslOptions;
import io.lettuce.core.TimeoutOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code lookup.redis_file}.
 *
 * @param endpoints one server, or some nodes of a cluster
 * @param allowReplica whether the one server may be a replica, whose rows can be outdated
 * @param caFile the certificates that sign those of the servers; absent for the JVM's trust store
 */
public record RedisConfiguration(
        List<RedisURI> endpoints,
        boolean cluster,
        boolean allowReplica,
        @Nullable Path caFile,
        List<RedisTable> tables) {
    private static final long DEFAULT_ROW_COUNT = 1_000_000;
    private static final Pattern DECIMAL = Pattern.compile("DECIMAL\\((\\d{1,2}), *(\\d{1,2})\\)");

    /** A URI parser would take the part of a password before a delimiter for the host, which errors name. */
    private static final Pattern ENDPOINT =
            Pattern.compile("rediss?://([^@/?#]*@)?([\\w.-]+|\\[[\\p{XDigit}:.]+])(:\\d+)?(/\\d*)?");

    private record FileContent(
            @Nullable List<@Nullable String> endpoints,
            boolean cluster,
            boolean allowReplica,
            @Nullable String caFile,
            @Nullable List<@Nullable TableEntry> tables) {}

    private record TableEntry(
            @Nullable String name,
            @Nullable String keyColumn,
            @Nullable String keyPrefix,
            @Nullable Map<String, @Nullable String> columns,
            @Nullable Long rowCount) {}

    /** Throws INVALID_CONFIGURATION, whose message never contains a password. */
    public static RedisConfiguration read(Path file) {
        try {
            FileContent content = Json.TEXT
                    .readerFor(FileContent.class)
                    .with(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
                    .readValue(Files.readAllBytes(file));
            return parseContent(requireField(content, "endpoints"), file);
        } catch (UnrecognizedPropertyException e) {
            throw createError(
                    file, "unknown field '" + e.getPropertyName() + "'; expected one of " + e.getKnownPropertyIds());
        } catch (JsonProcessingException e) {
            JsonLocation location = Objects.requireNonNullElse(e.getLocation(), JsonLocation.NA);
            throw createError(
                    file,
                    "malformed JSON, a repeated field or a value of the wrong type at line %d, column %d"
                            .formatted(location.getLineNr(), location.getColumnNr()));
        } catch (IOException e) {
            throw createError(file, "cannot read it: " + e);
        } catch (IllegalArgumentException e) {
            throw createError(file, String.valueOf(e.getMessage()));
        }
    }

    /** Returns the options of a client that neither reconnects nor times out by itself. */
    public ClientOptions createClientOptions() {
        SslOptions.Builder sslOptions = SslOptions.builder().jdkSslProvider();
        if (caFile != null) {
            sslOptions.trustManager(caFile.toFile());
        }
        return ClientOptions.builder()
                .autoReconnect(false)
                .timeoutOptions(TimeoutOptions.create())
                .sslOptions(sslOptions.build())
                .build();
    }

    /** Returns an id of all that maps the keys of {@code table} to hashes on a server. Nodes share rows only if theirs are equal. */
    String computeKeySpaceId(RedisTable table) {
        String description = endpoints.getFirst().getDatabase() + " " + table.keyColumn() + '\0' + table.keyPrefix();
        return Hashing.farmHashFingerprint64().hashString(description, UTF_8).toString();
    }

    private static RedisConfiguration parseContent(FileContent content, Path file) {
        List<RedisURI> endpoints = new ArrayList<>();
        for (String text : requireField(content.endpoints(), "endpoints")) {
            endpoints.add(parseEndpoint(requireField(text, "endpoints"), endpoints.size()));
        }
        if (endpoints.isEmpty() || (endpoints.size() > 1 && !content.cluster())) {
            throw new IllegalArgumentException(
                    "endpoints has " + endpoints.size() + " URIs; expected 1, or more with \"cluster\": true");
        }
        if (content.cluster() && endpoints.stream().anyMatch(endpoint -> endpoint.getDatabase() != 0)) {
            throw new IllegalArgumentException(
                    "endpoints names a database, but with \"cluster\": true only database 0 can be read");
        }
        Path caFile = content.caFile() == null ? null : file.resolveSibling(content.caFile());
        if (caFile != null && !Files.isReadable(caFile)) {
            throw new IllegalArgumentException("cannot read ca_file " + caFile);
        }
        List<RedisTable> tables = requireField(content.tables(), "tables").stream()
                .map(entry -> parseTable(requireField(entry, "tables")))
                .toList();
        requireDistinct(tables.stream().map(RedisTable::name).toList(), "table");
        return new RedisConfiguration(
                List.copyOf(endpoints), content.cluster(), content.allowReplica(), caFile, tables);
    }

    private static RedisURI parseEndpoint(String text, int index) {
        String expectation = "endpoints[" + index + "] is not redis[s]://[[USER]:PASSWORD@]HOST[:PORT][/DATABASE]"
                + "; percent-encode special characters in the password, such as # as %23";
        if (!ENDPOINT.matcher(text).matches()) {
            throw new IllegalArgumentException(expectation);
        }
        try {
            return RedisURI.create(text);
        } catch (IllegalArgumentException | IllegalStateException _) {
            // The cause quotes the URI with its password.
            throw new IllegalArgumentException(expectation);
        }
    }

    private static RedisTable parseTable(TableEntry entry) {
        String name = requireField(entry.name(), "name of a table");
        String keyColumn = requireField(entry.keyColumn(), "key_column of table " + name);
        List<Column> columns = requireField(entry.columns(), "columns of table " + name).entrySet().stream()
                .map(column -> new Column(column.getKey(), parseType(column.getValue(), name + "." + column.getKey())))
                .toList();
        requireDistinct(columns.stream().map(Column::name).toList(), "column");
        Type keyType = columns.stream()
                .filter(column -> column.name().equals(keyColumn))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "key_column " + keyColumn + " is not among the columns of table " + name))
                .type();
        if (!keyType.isInteger() && keyType.getLayout() != Layout.STRING) {
            throw new IllegalArgumentException("key_column %s.%s is %s; expected an integer type, VARCHAR or VARBINARY"
                    .formatted(name, keyColumn, keyType));
        }
        long rowCount = Objects.requireNonNullElse(entry.rowCount(), DEFAULT_ROW_COUNT);
        if (rowCount < 1) {
            throw new IllegalArgumentException(
                    "row_count of table " + name + " is " + rowCount + "; expected 1 or more");
        }
        String keyPrefix = requireField(entry.keyPrefix(), "key_prefix of table " + name);
        return new RedisTable(name, keyColumn, keyPrefix, columns, rowCount);
    }

    private static Type parseType(@Nullable String text, String columnName) {
        String typeName = String.valueOf(text).toUpperCase(Locale.ROOT);
        Matcher decimal = DECIMAL.matcher(typeName);
        if (decimal.matches()) {
            return Type.decimal(Integer.parseInt(decimal.group(1)), Integer.parseInt(decimal.group(2)));
        }
        List<Type> types = Arrays.stream(Type.Kind.values())
                .filter(kind -> kind != Type.Kind.DECIMAL)
                .map(kind -> new Type(kind, 0, 0))
                .toList();
        return types.stream()
                .filter(type -> type.toString().equals(typeName.equals("INT") ? "INTEGER" : typeName))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "column %s has the type '%s'; expected DECIMAL(PRECISION,SCALE) or one of %s"
                                .formatted(columnName, text, types)));
    }

    private static <T> T requireField(@Nullable T value, String description) {
        if (value == null) {
            throw new IllegalArgumentException("missing " + description);
        }
        return value;
    }

    private static void requireDistinct(List<String> names, String noun) {
        Set<String> foldedNames = new HashSet<>();
        for (String name : names) {
            if (!foldedNames.add(name.toLowerCase(Locale.ROOT))) {
                throw new IllegalArgumentException(noun + " " + name + " is declared twice");
            }
        }
    }

    private static ZaffreException createError(Path file, String problem) {
        return new ZaffreException(ErrorCode.INVALID_CONFIGURATION, "Invalid Redis file " + file + ": " + problem);
    }
}
