package dev.zaffre.sql.system;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.ColumnRules;
import dev.zaffre.plan.RelationName;
import dev.zaffre.plan.access.Securable;
import dev.zaffre.sql.binder.GroupedRows;
import dev.zaffre.sql.binder.SystemCatalog.ConstantTable;
import dev.zaffre.sql.binder.SystemRelation;
import dev.zaffre.sql.optimizer.OptimizerRule;
import dev.zaffre.sql.system.CatalogObjects.CatalogRelation;
import dev.zaffre.storage.postgres.PostgresType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes the rows of the system relations for one statement. */
record SystemRows(CatalogObjects objects) {
    private static final int ACCESS_METHOD_OID = 2;

    /** A column and its position, counted from 1. */
    private record Attribute(CatalogRelation relation, Column column, int number, ColumnRules rules) {
        /** A string is a {@code text} unless it has a maximum length. */
        PostgresType getScalarType() {
            return rules.maxLength() > 0 ? PostgresType.VARCHAR : PostgresType.from(column.type());
        }
    }

    ConstantTable createTable(SystemRelation relation) {
        if (relation.name().equals("optimizer_rules")) {
            return relation.convertRecords(OptimizerRule.listRows());
        }
        if (relation.schemaName().equals("system") || relation.name().equals("pg_stat_activity")) {
            return relation.convertRecords(objects.listClusterRows(relation.name()));
        }
        String database = objects.getDatabaseName();
        return switch (relation.name()) {
            case "pg_am" -> relation.createSingleRowTable("oid", ACCESS_METHOD_OID);
            case "pg_collation" -> relation.createSingleRowTable("oid collname", 100, "default");
            case "pg_database" -> relation.createSingleRowTable("oid datname", 1, database);
            case "pg_language" -> relation.createSingleRowTable("oid lanname", 12, "internal");
            case "pg_tablespace" -> relation.createSingleRowTable("oid spcname", 1663, "pg_default");
            case "character_sets" ->
                relation.createSingleRowTable(
                        "character_set_name character_repertoire form_of_use", "UTF8", "UCS", "UTF8");
            case "pg_namespace" ->
                relation.createTable(
                        "nspname oid nspowner nspacl",
                        objects.getSchemaOids().entrySet().stream().map(this::describeSchema));
            case "schemata" ->
                relation.createTable(
                        "catalog_name schema_name schema_owner",
                        objects.getSchemaOids().keySet().stream()
                                .map(name -> List.of(database, name, objects.getOwner(Securable.ofSchema(name)))));
            case "pg_class" ->
                relation.createTable(
                        "oid relname relnamespace relowner relkind relpersistence relam reltuples relnatts relhasrules relacl",
                        objects.listRelations().stream().map(this::describeRelation));
            case "pg_tables" ->
                relation.createTable(
                        "schemaname tablename tableowner",
                        streamRelations("r")
                                .map(table -> List.of(
                                        table.name().schemaName(), table.name().simpleName(), table.owner())));
            case "pg_views" ->
                relation.createTable(
                        "schemaname viewname viewowner definition",
                        streamRelations("v").map(SystemRows::describeView));
            case "pg_matviews" ->
                relation.createTable(
                        "schemaname matviewname matviewowner definition",
                        streamRelations("m").map(SystemRows::describeView));
            case "views" ->
                relation.createTable(
                        "table_catalog table_schema table_name view_definition",
                        streamRelations("v")
                                .map(view -> Arrays.asList(
                                        database,
                                        view.name().schemaName(),
                                        view.name().simpleName(),
                                        view.queryText())));
            case "pg_rewrite" ->
                relation.createTable(
                        "oid ev_class", streamRelations("vm").map(view -> List.of(view.oid(), view.oid())));
            case "pg_depend" -> relation.createTable("classid objid refclassid refobjid deptype", streamDependencies());
            case "pg_stat_user_tables", "pg_stat_all_tables" ->
                relation.createTable(
                        "relid schemaname relname n_live_tup",
                        streamRelations("rm")
                                .map(table -> List.of(
                                        table.oid(),
                                        table.name().schemaName(),
                                        table.name().simpleName(),
                                        table.rowCount())));
            // As in PostgreSQL, information_schema has no materialized views.
            case "tables" ->
                relation.createTable(
                        "table_catalog table_schema table_name table_type is_insertable_into",
                        streamRelations("rv").map(this::describeTable));
            case "pg_attribute" ->
                relation.createGroupedTable(
                        "attrelid",
                        "attname attnum atttypid atttypmod attlen attndims attnotnull attacl",
                        objects.listRelations().stream()
                                .map(table -> groupAttributes(table, List.of(table.oid()), this::describeAttribute)));
            case "columns" -> createColumnsTable(relation, database);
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
                        "name setting boot_val unit vartype",
                        Stream.of(SessionParameter.values()).map(this::describeSetting));
            default -> new AccessRows(objects).createTable(relation);
        };
    }

    private ConstantTable createColumnsTable(SystemRelation relation, String database) {
        return relation.createGroupedTable(
                "table_catalog udt_catalog table_schema table_name",
                "column_name ordinal_position data_type udt_name numeric_precision numeric_precision_radix numeric_scale datetime_precision is_nullable character_maximum_length",
                streamRelations("rv")
                        .map(table -> groupAttributes(
                                table,
                                List.of(
                                        database,
                                        database,
                                        table.name().schemaName(),
                                        table.name().simpleName()),
                                SystemRows::describeColumn)));
    }

    /** Returns the stored bytes by schema and name. */
    Map<List<String>, Long> readTableSizes() {
        ConstantTable tables = createTable(requireNonNull(SystemRelation.findRelation("system", "tables")));
        int sizeIndex = Lists.transform(tables.columns(), Column::name).indexOf("byte_count");
        Map<List<String>, Long> sizes = new HashMap<>();
        IntStream.range(0, tables.rows().getGroupCount())
                .boxed()
                .flatMap(tables.rows()::streamRows)
                .forEach(row -> sizes.computeIfAbsent(
                        List.of(
                                String.valueOf(row.apply(0).text()),
                                String.valueOf(row.apply(1).text())),
                        _ -> (Long) row.apply(sizeIndex).getValue()));
        return sizes;
    }

    /** Returns the tables and views whose {@code relkind} is one of the letters {@code kinds}. */
    private Stream<CatalogRelation> streamRelations(String kinds) {
        return objects.streamUserRelations().filter(relation -> kinds.contains(relation.kind()));
    }

    /** A view's rule has the view's OID. It depends on the view itself, and on the relations that it reads. */
    private Stream<List<?>> streamDependencies() {
        Map<String, Integer> oidsByKey = objects.listRelations().stream()
                .collect(Collectors.toMap(
                        relation -> relation.name().getKey(), CatalogRelation::oid, (first, _) -> first));
        Integer ruleClass = oidsByKey.get(new RelationName(SystemRelation.PG_CATALOG, "pg_rewrite").getKey());
        Integer relationClass = oidsByKey.get(new RelationName(SystemRelation.PG_CATALOG, "pg_class").getKey());
        return streamRelations("vm")
                .flatMap(view -> Stream.concat(
                                Stream.of(view.oid()),
                                view.sourceKeys().stream()
                                        .distinct()
                                        .filter(oidsByKey::containsKey)
                                        .map(oidsByKey::get))
                        .map(oid -> Arrays.<@Nullable Object>asList(
                                ruleClass,
                                view.oid(),
                                relationClass,
                                oid,
                                Objects.equals(oid, view.oid()) ? "i" : "n")));
    }

    private List<?> describeSchema(Map.Entry<String, Integer> schema) {
        Securable object = Securable.ofSchema(schema.getKey());
        return Arrays.<@Nullable Object>asList(
                schema.getKey(),
                schema.getValue(),
                objects.getRoleOids().get(objects.getOwner(object)),
                new AccessRows(objects).formatGrants(object, null));
    }

    private static List<?> describeView(CatalogRelation view) {
        return Arrays.<@Nullable Object>asList(
                view.name().schemaName(), view.name().simpleName(), view.owner(), view.queryText());
    }

    private GroupedRows.Group groupAttributes(
            CatalogRelation relation, List<?> values, Function<Attribute, List<?>> describe) {
        return new GroupedRows.Group(
                values,
                relation.columns().size(),
                () -> Streams.mapWithIndex(
                                relation.streamColumns(),
                                (column, index) -> new Attribute(
                                        relation, column, (int) index + 1, objects.getColumnRules(relation, column)))
                        .map(describe));
    }

    /** Returns the supplier of {@link AccessRows#formatGrants}. */
    private Supplier<@Nullable String> deferGrants(CatalogRelation relation, @Nullable String columnName) {
        return () -> new AccessRows(objects).formatGrants(relation.object(), columnName);
    }

    private List<?> describeSetting(SessionParameter parameter) {
        Map<String, String> settings = objects.getSession().settings();
        boolean isTimeout = parameter.isTimeout();
        return Arrays.asList(
                parameter.getKey(),
                isTimeout
                        ? String.valueOf(
                                TimeoutSettings.getTimeout(parameter, settings).toMillis())
                        : parameter.getValue(settings),
                parameter.getValue(Map.of()),
                isTimeout ? "ms" : null,
                isTimeout ? "integer" : "string");
    }

    private List<?> describeTable(CatalogRelation table) {
        return List.of(
                objects.getDatabaseName(),
                table.name().schemaName(),
                table.name().simpleName(),
                table.kind().equals("v") ? "VIEW" : table.name().isTemporary() ? "LOCAL TEMPORARY" : "BASE TABLE",
                table.isWritable() ? "YES" : "NO");
    }

    private List<?> describeRelation(CatalogRelation relation) {
        return Arrays.<@Nullable Object>asList(
                relation.oid(),
                relation.name().simpleName(),
                objects.getSchemaOids().get(relation.name().schemaName()),
                objects.getRoleOids().get(relation.owner()),
                relation.kind(),
                relation.name().isTemporary() ? "t" : "p",
                relation.kind().equals("v") ? 0 : ACCESS_METHOD_OID,
                (double) relation.rowCount(),
                (Supplier<Long>) () -> Math.min(relation.countColumns(), Short.MAX_VALUE),
                relation.queryText() != null,
                deferGrants(relation, null));
    }

    private List<?> describeAttribute(Attribute attribute) {
        int maxLength = attribute.rules().maxLength();
        Type type = attribute.column().type();
        return Arrays.<@Nullable Object>asList(
                attribute.column().name(),
                attribute.number(),
                type.isArray()
                        ? attribute.getScalarType().getArrayOid()
                        : attribute.getScalarType().getOid(),
                maxLength > 0 ? maxLength + Integer.BYTES : PostgresType.computeModifier(type),
                PostgresType.getSize(type),
                type.isArray() ? 1 : 0,
                attribute.rules().isNotNull(),
                deferGrants(attribute.relation(), attribute.column().name()));
    }

    private static List<?> describeColumn(Attribute attribute) {
        Type type = attribute.column().type();
        PostgresType postgresType = attribute.getScalarType();
        int maxLength = attribute.rules().maxLength();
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
                attribute.column().name(),
                attribute.number(),
                type.isArray() ? "ARRAY" : postgresType.getStandardName(),
                (type.isArray() ? "_" : "") + postgresType.getName(),
                precision,
                type.isArray() ? null : radix,
                type.isExactNumeric() ? type.scale() : null,
                timePrecision,
                attribute.rules().isNotNull() ? "NO" : "YES",
                maxLength > 0 && !type.isArray() ? maxLength : null);
    }

    private static Stream<List<?>> describeTypeAndArray(PostgresType type) {
        String category = switch (type) {
            case BOOL -> "B";
            case INT2, INT4, INT8, OID, FLOAT4, FLOAT8, NUMERIC -> "N";
            case NAME, TEXT, BPCHAR, VARCHAR -> "S";
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> "D";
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
