package dev.zaffre.sql.system;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.sql.binder.SystemCatalog.ConstantTable;
import dev.zaffre.sql.function.Session;
import dev.zaffre.sql.system.CatalogObjects.CatalogRelation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes the rows of the system relations for one statement. */
record SystemRows(CatalogObjects objects, Session session) {
    private static final int USER_OID = 10;
    private static final int ACCESS_METHOD_OID = 2;

    /** A column and its position, counted from 1. */
    private record Attribute(CatalogRelation relation, Column column, int number) {}

    String getDatabaseName() {
        return session.settings().getOrDefault(SessionParameter.DATABASE_KEY, "zaffre");
    }

    ConstantTable createTable(SystemRelation relation) {
        String database = getDatabaseName();
        return switch (relation.name()) {
            case "pg_am" -> relation.createSingleRowTable("oid", ACCESS_METHOD_OID);
            case "pg_collation" -> relation.createSingleRowTable("oid collname", 100, "default");
            case "pg_database" -> relation.createSingleRowTable("oid datname", 1, database);
            case "pg_language" -> relation.createSingleRowTable("oid lanname", 12, "internal");
            case "pg_roles" -> relation.createSingleRowTable("oid rolname", USER_OID, session.user());
            case "pg_tablespace" -> relation.createSingleRowTable("oid spcname", 1663, "pg_default");
            case "pg_user" -> relation.createSingleRowTable("usesysid usename", USER_OID, session.user());
            case "character_sets" ->
                relation.createSingleRowTable(
                        "character_set_name character_repertoire form_of_use", "UTF8", "UCS", "UTF8");
            case "pg_namespace" ->
                relation.createTable(
                        "nspname oid",
                        CatalogObjects.SCHEMA_OIDS.entrySet().stream()
                                .map(entry -> List.of(entry.getKey(), entry.getValue())));
            case "schemata" ->
                relation.createTable(
                        "catalog_name schema_name schema_owner",
                        CatalogObjects.SCHEMA_OIDS.keySet().stream()
                                .map(name -> List.of(database, name, session.user())));
            case "pg_class" ->
                relation.createTable(
                        "oid relname relnamespace relkind relam reltuples relnatts",
                        objects.listRelations().stream().map(SystemRows::describeRelation));
            case "pg_tables" ->
                relation.createTable(
                        "schemaname tablename tableowner",
                        streamTables().map(table -> List.of(table.schemaName(), table.name(), session.user())));
            case "pg_matviews" ->
                relation.createTable(
                        "schemaname matviewname matviewowner ispopulated definition",
                        objects.listRelations().stream()
                                .filter(view -> view.queryText() != null)
                                .map(view -> List.of(
                                        view.schemaName(),
                                        view.name(),
                                        session.user(),
                                        true,
                                        requireNonNull(view.queryText()))));
            case "tables" ->
                relation.createTable(
                        "table_catalog table_schema table_name table_type is_insertable_into",
                        streamTables().map(this::describeTable));
            case "pg_attribute" ->
                relation.createTable(
                        "attrelid attname attnum atttypid atttypmod attlen",
                        objects.listRelations().stream()
                                .flatMap(SystemRows::streamAttributes)
                                .map(SystemRows::describeAttribute));
            case "columns" ->
                relation.createTable(
                        "table_catalog table_schema table_name column_name ordinal_position data_type udt_catalog udt_name"
                                + " numeric_precision numeric_precision_radix numeric_scale datetime_precision",
                        streamTables().flatMap(SystemRows::streamAttributes).map(this::describeColumn));
            case "pg_type" ->
                relation.createTable(
                        "oid typname typlen typcategory typelem typarray typinput typoutput typreceive typsend",
                        Stream.of(PostgresType.values()).flatMap(SystemRows::describeTypeAndArray));
            case "pg_proc" ->
                relation.createTable(
                        "proname oid",
                        CatalogObjects.FUNCTION_OIDS.entrySet().stream()
                                .map(entry -> List.of(entry.getKey(), entry.getValue())));
            case "pg_settings" ->
                relation.createTable(
                        "name setting boot_val",
                        Stream.of(SessionParameter.values()).map(this::describeSetting));
            default -> new ConstantTable(relation.columns(), List.of());
        };
    }

    /** As in PostgreSQL, {@code pg_tables} and {@code information_schema} have no materialized views. */
    private Stream<CatalogRelation> streamTables() {
        return objects.listRelations().stream().filter(relation -> relation.isTable() && relation.queryText() == null);
    }

    private static Stream<Attribute> streamAttributes(CatalogRelation relation) {
        return IntStream.range(0, relation.columns().size())
                .mapToObj(index -> new Attribute(relation, relation.columns().get(index), index + 1));
    }

    private List<?> describeSetting(SessionParameter parameter) {
        return List.of(parameter.getKey(), parameter.getValue(session.settings()), parameter.getValue(Map.of()));
    }

    private List<?> describeTable(CatalogRelation table) {
        return List.of(
                getDatabaseName(), table.schemaName(), table.name(), "BASE TABLE", table.isWritable() ? "YES" : "NO");
    }

    private static List<?> describeRelation(CatalogRelation relation) {
        return List.of(
                relation.oid(),
                relation.name(),
                requireNonNull(CatalogObjects.SCHEMA_OIDS.get(relation.schemaName())),
                relation.queryText() != null ? "m" : relation.isTable() ? "r" : "v",
                relation.isTable() ? ACCESS_METHOD_OID : 0,
                (double) relation.rowCount(),
                Math.min(relation.columns().size(), Short.MAX_VALUE));
    }

    private static List<?> describeAttribute(Attribute attribute) {
        Type type = attribute.column().type();
        return List.of(
                attribute.relation().oid(),
                attribute.column().name(),
                attribute.number(),
                PostgresType.getOid(type),
                PostgresType.computeModifier(type),
                PostgresType.getSize(type));
    }

    private List<?> describeColumn(Attribute attribute) {
        Type type = attribute.column().type();
        PostgresType postgresType = PostgresType.from(type);
        Integer precision = switch (type.kind()) {
            case TINYINT, SMALLINT, INTEGER, BIGINT -> Byte.SIZE * postgresType.getSize();
            case REAL -> Float.PRECISION;
            case DOUBLE -> Double.PRECISION;
            case DECIMAL -> type.precision();
            default -> null;
        };
        Integer radix = switch (postgresType) {
            case INT2, INT4, INT8, FLOAT4, FLOAT8 -> 2;
            case NUMERIC -> 10;
            default -> null;
        };
        Integer timePrecision = switch (postgresType) {
            case DATE -> 0;
            case TIMESTAMP, TIMESTAMPTZ, INTERVAL -> 6;
            default -> null;
        };
        return Arrays.<@Nullable Object>asList(
                getDatabaseName(),
                attribute.relation().schemaName(),
                attribute.relation().name(),
                attribute.column().name(),
                attribute.number(),
                postgresType.getStandardName(),
                getDatabaseName(),
                postgresType.getName(),
                precision,
                radix,
                type.isExactNumeric() ? type.scale() : null,
                timePrecision);
    }

    private static Stream<List<?>> describeTypeAndArray(PostgresType type) {
        String category = switch (type) {
            case BOOL -> "B";
            case INT2, INT4, INT8, OID, FLOAT4, FLOAT8, NUMERIC -> "N";
            case NAME, TEXT, BPCHAR, VARCHAR -> "S";
            case DATE, TIMESTAMP, TIMESTAMPTZ -> "D";
            case INTERVAL -> "T";
            default -> "U";
        };
        return Stream.of(
                appendCodecOids(
                        List.of(type.getOid(), type.getName(), type.getSize(), category, 0, type.getArrayOid()),
                        type.getName()),
                appendCodecOids(List.of(type.getArrayOid(), "_" + type.getName(), -1, "A", type.getOid(), 0), "array"));
    }

    private static List<?> appendCodecOids(List<?> values, String typeName) {
        List<Object> row = new ArrayList<>(values);
        CatalogObjects.listCodecNames(typeName)
                .forEach(name -> row.add(requireNonNull(CatalogObjects.FUNCTION_OIDS.get(name))));
        return row;
    }
}
