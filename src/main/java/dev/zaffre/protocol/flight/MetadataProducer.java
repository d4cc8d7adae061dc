package dev.zaffre.protocol.flight;

import com.google.protobuf.Any;
import com.google.protobuf.Message;
import dev.zaffre.coordinator.query.QueryCatalog;
import dev.zaffre.execution.regex.Regex;
import dev.zaffre.plan.RelationName;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.protocol.arrow.ArrowSchemas;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.arrow.flight.FlightDescriptor;
import org.apache.arrow.flight.FlightEndpoint;
import org.apache.arrow.flight.FlightProducer.CallContext;
import org.apache.arrow.flight.FlightProducer.ServerStreamListener;
import org.apache.arrow.flight.Ticket;
import org.apache.arrow.flight.sql.BasicFlightSqlProducer;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetCrossReference;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetDbSchemas;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetExportedKeys;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetImportedKeys;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetPrimaryKeys;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetSqlInfo;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetTables;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetXdbcTypeInfo;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.types.pojo.Schema;

/** Answers Flight SQL's metadata commands. Tables belong to no catalog, and have no foreign keys. */
abstract class MetadataProducer extends BasicFlightSqlProducer {
    private static final String TABLE_TYPE = "TABLE";

    final QueryCatalog catalog;
    final BufferAllocator allocator;

    MetadataProducer(QueryCatalog catalog, BufferAllocator allocator) {
        this.catalog = catalog;
        this.allocator = allocator;
    }

    /** The only endpoint has no location, so the client reads it over the connection that it has. */
    @Override
    protected <T extends Message> List<FlightEndpoint> determineEndpoints(
            T ticket, FlightDescriptor descriptor, Schema schema) {
        return List.of(new FlightEndpoint(new Ticket(Any.pack(ticket).toByteArray())));
    }

    @Override
    public void getStreamSqlInfo(CommandGetSqlInfo command, CallContext context, ServerStreamListener listener) {
        List<Integer> ids = command.getInfoList();
        sendRows(
                Schemas.GET_SQL_INFO_SCHEMA,
                ServerProperties.VALUES.entrySet().stream()
                        .filter(entry ->
                                ids.isEmpty() || ids.contains(entry.getKey().getNumber()))
                        .map(entry -> Map.of("info_name", entry.getKey().getNumber(), "value", entry.getValue())),
                listener);
    }

    @Override
    public void getStreamTypeInfo(CommandGetXdbcTypeInfo command, CallContext context, ServerStreamListener listener) {
        sendRows(
                Schemas.GET_TYPE_INFO_SCHEMA,
                TypeDescriptions.describeTypes()
                        .filter(row -> !command.hasDataType()
                                || Integer.valueOf(command.getDataType()).equals(row.get("data_type"))),
                listener);
    }

    @Override
    public void getStreamTableTypes(CallContext context, ServerStreamListener listener) {
        sendRows(Schemas.GET_TABLE_TYPES_SCHEMA, Stream.of(Map.of("table_type", TABLE_TYPE)), listener);
    }

    @Override
    public void getStreamTables(CommandGetTables command, CallContext context, ServerStreamListener listener) {
        boolean includesTables =
                command.getTableTypesCount() == 0 || command.getTableTypesList().contains(TABLE_TYPE);
        Predicate<String> schemas = selectSchemas(command.getCatalog(), command.getDbSchemaFilterPattern());
        Regex names =
                compileLikePattern(command.hasTableNameFilterPattern() ? command.getTableNameFilterPattern() : "%");
        sendRows(
                command.getIncludeSchema() ? Schemas.GET_TABLES_SCHEMA : Schemas.GET_TABLES_SCHEMA_NO_SCHEMA,
                catalog.listTables(CallAuthenticator.getUser(context)).stream()
                        .filter(table -> includesTables
                                && schemas.test(getName(table).schemaName())
                                && names.findMatch(getName(table).simpleName(), 0))
                        .sorted(Comparator.comparing(
                                        (TableSchema table) -> getName(table).schemaName())
                                .thenComparing(TableSchema::name))
                        .map(MetadataProducer::describeTable),
                listener);
    }

    /** Only a lookup table declares a key. */
    @Override
    public void getStreamPrimaryKeys(
            CommandGetPrimaryKeys command, CallContext context, ServerStreamListener listener) {
        boolean includesTables =
                selectSchemas(command.getCatalog(), command.getDbSchema()).test(RelationName.PUBLIC_SCHEMA);
        sendRows(
                Schemas.GET_PRIMARY_KEYS_SCHEMA,
                catalog.listTables(CallAuthenticator.getUser(context)).stream()
                        .filter(table -> includesTables && table.name().equalsIgnoreCase(command.getTable()))
                        .flatMap(table -> Stream.ofNullable(table.lookupKey())
                                .map(key -> Map.of(
                                        "db_schema_name",
                                        RelationName.PUBLIC_SCHEMA,
                                        "table_name",
                                        table.name(),
                                        "column_name",
                                        key,
                                        "key_sequence",
                                        1))),
                listener);
    }

    @Override
    public void getStreamCatalogs(CallContext context, ServerStreamListener listener) {
        // The empty name means no catalog. Without this row, ADBC's Java driver lists no schema and no table.
        sendRows(Schemas.GET_CATALOGS_SCHEMA, Stream.of(Map.of("catalog_name", "")), listener);
    }

    @Override
    public void getStreamSchemas(CommandGetDbSchemas command, CallContext context, ServerStreamListener listener) {
        Stream<String> names = catalog.listTables(CallAuthenticator.getUser(context)).stream()
                .map(table -> getName(table).schemaName());
        sendRows(
                Schemas.GET_SCHEMAS_SCHEMA,
                Stream.concat(Stream.of(RelationName.PUBLIC_SCHEMA), names)
                        .distinct()
                        .sorted()
                        .filter(selectSchemas(command.getCatalog(), command.getDbSchemaFilterPattern()))
                        .map(name -> Map.of("db_schema_name", name)),
                listener);
    }

    @Override
    public void getStreamExportedKeys(
            CommandGetExportedKeys command, CallContext context, ServerStreamListener listener) {
        sendRows(Schemas.GET_EXPORTED_KEYS_SCHEMA, Stream.empty(), listener);
    }

    @Override
    public void getStreamImportedKeys(
            CommandGetImportedKeys command, CallContext context, ServerStreamListener listener) {
        sendRows(Schemas.GET_IMPORTED_KEYS_SCHEMA, Stream.empty(), listener);
    }

    @Override
    public void getStreamCrossReference(
            CommandGetCrossReference command, CallContext context, ServerStreamListener listener) {
        sendRows(Schemas.GET_CROSS_REFERENCE_SCHEMA, Stream.empty(), listener);
    }

    private void sendRows(Schema schema, Stream<Map<String, ?>> rows, ServerStreamListener listener) {
        MetadataRows.sendRows(schema, rows.toList(), allocator, listener);
    }

    /** An empty {@code schemaPattern} selects all schemas. A temporary one belongs to a PostgreSQL session. */
    private static Predicate<String> selectSchemas(String catalogName, String schemaPattern) {
        Regex names = compileLikePattern(schemaPattern.isEmpty() ? "%" : schemaPattern);
        return name -> catalogName.isEmpty() && !RelationName.isTemporarySchema(name) && names.findMatch(name, 0);
    }

    private static RelationName getName(TableSchema table) {
        return RelationName.parseKey(table.name());
    }

    private static Map<String, ?> describeTable(TableSchema table) {
        return Map.of(
                "db_schema_name",
                getName(table).schemaName(),
                "table_name",
                getName(table).simpleName(),
                "table_type",
                TABLE_TYPE,
                "table_schema",
                ArrowSchemas.serializeSchema(FlightSchemas.describeTable(table)));
    }

    /** Translates a LIKE pattern, in which a backslash escapes. It ignores case, as names do. */
    private static Regex compileLikePattern(String pattern) {
        StringBuilder expression = new StringBuilder();
        boolean isEscaped = false;
        for (int codePoint : pattern.codePoints().toArray()) {
            String quoted = "\\x{%x}".formatted(codePoint);
            expression.append(
                    switch (isEscaped ? 0 : codePoint) {
                        case '%' -> ".*";
                        case '_' -> ".";
                        case '\\' -> "";
                        default -> quoted;
                    });
            isEscaped = !isEscaped && codePoint == '\\';
        }
        return new Regex("(?i)^" + expression + "$", List.of());
    }
}
