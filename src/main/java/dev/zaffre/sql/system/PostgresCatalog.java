package dev.zaffre.sql.system;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashBiMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ArrayText;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.PropertyResources;
import dev.zaffre.common.SqlIdentifiers;
import dev.zaffre.common.SqlState;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.access.Catalog;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.SqlExpression.CastKind;
import dev.zaffre.sql.ast.SqlExpression.Collate;
import dev.zaffre.sql.ast.SqlExpression.FunctionCall;
import dev.zaffre.sql.ast.SqlExpression.TypeCast;
import dev.zaffre.sql.ast.TypeReference;
import dev.zaffre.sql.binder.SystemCatalog;
import dev.zaffre.sql.binder.SystemCatalog.ConstantTable;
import dev.zaffre.sql.binder.SystemRelation;
import dev.zaffre.sql.binder.TableResolver;
import dev.zaffre.sql.function.Session;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.parser.Parser;
import dev.zaffre.sql.system.CatalogObjects.CatalogRelation;
import dev.zaffre.storage.postgres.PostgresType;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves the relations, functions and types of {@code pg_catalog} and {@code information_schema} for one statement. */
public final class PostgresCatalog implements SystemCatalog {
    private static final Map<String, String> BODIES_BY_SIGNATURE =
            PropertyResources.loadResource(PostgresCatalog.class, "functions.properties");
    private static final Map<String, String> BASE_TYPES_BY_NAME = Map.of("oid", "int8", "name", "text");
    /** A body may repeat an argument, so nested calls grow exponentially. */
    private static final int MAX_INLINED_CALL_COUNT = 10_000;

    /** If the views have more characters, {@code pg_get_viewdef} is a join, so that the plan has only those that the query selects. */
    private static final int MAX_MAPPED_TEXT_LENGTH = 1 << 20;

    private static final SystemRelation KEYWORDS =
            SystemRelation.parseDefinition("pg_catalog.pg_get_keywords", "word text, catcode text");
    private static final SystemRelation VIEW_TEXTS =
            SystemRelation.parseDefinition("pg_catalog._pg_view_texts", "_pg_view_oid regclass, _pg_view_text text");

    /** The key, among a session's settings, of its {@code pg_backend_pid}. No client can set it. */
    public static final String PROCESS_ID_KEY = "backend_pid";

    private final Session session;
    private final CatalogObjects objects;
    private final SystemRows rows;
    private final Map<String, ObjectNames> namesByType = new HashMap<>();

    /** Each reference to a relation reads the same rows. */
    private final Map<String, ConstantTable> tablesByName = new HashMap<>();

    private boolean readsSystemRelation;
    private int inlinedCallCount;

    public PostgresCatalog(Catalog catalog, Session session) {
        this.session = session;
        objects = new CatalogObjects(new TableResolver(catalog, session));
        rows = new SystemRows(objects);
    }

    @Override
    public @Nullable ConstantTable findRelation(@Nullable String schemaName, String name) {
        SystemRelation relation = SystemRelation.findRelation(schemaName, name);
        readsSystemRelation |= relation != null;
        return relation == null
                ? null
                : tablesByName.computeIfAbsent(
                        relation.schemaName() + "." + relation.name(), _ -> rows.createTable(relation));
    }

    @Override
    public @Nullable ConstantTable findFunctionRows(String name) {
        return switch (name) {
            case "pg_get_keywords" ->
                KEYWORDS.createTable(
                        "word catcode",
                        SqlIdentifiers.getKeywordCategories().entrySet().stream()
                                .map(keyword -> List.of(keyword.getKey(), keyword.getValue())));
            case "_pg_view_texts" ->
                VIEW_TEXTS.createTable(
                        "_pg_view_oid _pg_view_text",
                        streamViews().map(view -> List.of(view.oid(), requireNonNull(view.queryText()))));
            default -> null;
        };
    }

    @Override
    public Expression formatOidAlias(Expression value) {
        return getNames(Iterables.getOnlyElement(Maps.filterValues(Type.OID_ALIASES, value.type()::equals)
                        .keySet()))
                .formatOid(value);
    }

    @Override
    public @Nullable Expression bindExpression(SqlExpression node, Function<SqlExpression, Expression> binder) {
        return switch (node) {
            case FunctionCall call when isScalarCall(call) -> bindCall(call, binder);
            case TypeCast cast -> bindCast(cast, binder);
            case Collate collate
            when collate.collation().getSimpleName().equals("default") -> binder.apply(collate.operand());
            // Only the empty relations of indexes have records, so none reaches these expressions.
            case SqlExpression.FieldSelection selection
            when readsSystemRelation -> refuseRecords(binder.apply(selection.operand()));
            case FunctionCall call
            when readsSystemRelation
                    && call.name().getSimpleName().equals("_pg_expandarray")
                    && call.arguments().size() == 1 ->
                refuseRecords(binder.apply(call.arguments().getFirst()));
            default -> null;
        };
    }

    private static Expression refuseRecords(Expression operand) {
        return Scalars.createCase(
                Scalars.createPredicate(ScalarFunction.IS_NOT_NULL, operand),
                Scalars.raise(Type.INTEGER, ErrorCode.UNSUPPORTED, "Records are not supported"));
    }

    private static boolean isScalarCall(FunctionCall call) {
        String schemaName = call.name().findQualifier();
        return (schemaName == null || schemaName.equals(SystemRelation.PG_CATALOG))
                && !call.isDistinct()
                && call.orderBy().isEmpty()
                && call.withinGroup().isEmpty()
                && call.filter() == null
                && call.window() == null;
    }

    private @Nullable Expression bindCall(FunctionCall call, Function<SqlExpression, Expression> binder) {
        String name = call.name().getSimpleName();
        String signature = name + "/" + call.arguments().size();
        return switch (signature) {
            case "current_user/0", "session_user/0", "current_role/0" -> Scalars.toLiteral(session.user());
            case "current_catalog/0", "current_database/0" -> Scalars.toLiteral(objects.getDatabaseName());
            case "current_schema/0" ->
                new Literal(
                        Type.VARCHAR,
                        Iterables.getFirst(objects.listSearchedSchemas(/* includesImplicit= */ false), null));
            case "current_schemas/1" ->
                Scalars.createCase(
                        bindArgument(call, "boolean", binder),
                        listSchemas(/* includesImplicit= */ true),
                        listSchemas(/* includesImplicit= */ false));
            case "pg_backend_pid/0" ->
                new Literal(Type.INTEGER, session.settings().get(PROCESS_ID_KEY));
            case "pg_my_temp_schema/0" ->
                Literal.of(Type.INTEGER, objects.getSchemaOids().getOrDefault(session.findTemporarySchema(), 0));
            case "pg_get_userbyid/1" ->
                ObjectNames.findValue(
                        bindArgument(call, "oid", binder),
                        HashBiMap.create(objects.getRoleOids()).inverse());
            case "pg_table_is_visible/1" ->
                Scalars.createPredicate(
                        ScalarFunction.IS_NOT_NULL,
                        findProperty(call, binder, objects.listSearchedRelations().stream(), _ -> true));
            case "pg_get_viewdef/1" ->
                objects.measureViewTexts() > MAX_MAPPED_TEXT_LENGTH
                        ? inlineCall(
                                call,
                                "(SELECT max(_pg_view_text) FROM _pg_view_texts() WHERE _pg_view_oid = $1::regclass)",
                                binder)
                        : findProperty(
                                call,
                                binder,
                                streamViews(),
                                view -> requireNonNull(view.queryText()).get());
            case "pg_relation_size/1" -> {
                Map<List<String>, Long> sizes = rows.readTableSizes();
                yield Scalars.cast(
                        findProperty(
                                call,
                                binder,
                                objects.listRelations().stream(),
                                relation -> sizes.getOrDefault(
                                        List.of(
                                                relation.name().schemaName(),
                                                relation.name().simpleName()),
                                        0L)),
                        Type.BIGINT);
            }
            case "pg_typeof/1" ->
                Literal.of(
                        requireNonNull(Type.OID_ALIASES.get("regtype")),
                        PostgresType.getOid(
                                binder.apply(call.arguments().getFirst()).type()));
            case "current_setting/1", "current_setting/2" -> bindSetting(call, binder);
            case "set_config/3" ->
                throw call.position()
                        .createError(
                                ErrorCode.UNSUPPORTED,
                                "set_config is supported only in a PostgreSQL session, as a select item with constant arguments in a query without other clauses");
            case "to_regclass/1", "to_regnamespace/1", "to_regproc/1", "to_regrole/1", "to_regtype/1" ->
                getNames(name.substring("to_".length())).findOid(bindArgument(call, "text", binder));
            default -> {
                if ((name.startsWith("has_") || name.startsWith("pg_has_"))
                        && PrivilegeFunctions.NAME.matcher(name).matches()) {
                    yield new PrivilegeFunctions(objects, this::getNames)
                            .bindCall(
                                    call, call.arguments().stream().map(binder).toList());
                }
                String body = BODIES_BY_SIGNATURE.get(signature);
                yield body == null ? null : inlineCall(call, body, binder);
            }
        };
    }

    private Stream<CatalogRelation> streamViews() {
        return objects.streamUserRelations().filter(relation -> relation.queryText() != null);
    }

    private Expression listSchemas(boolean includesImplicit) {
        return new Literal(
                Type.VARCHAR.toArrayType(), ArrayText.formatArray(objects.listSearchedSchemas(includesImplicit)));
    }

    /** Returns the text of a property of the relation that is the argument of {@code call}; NULL unless that is one of {@code relations}. */
    private Expression findProperty(
            FunctionCall call,
            Function<SqlExpression, Expression> binder,
            Stream<CatalogRelation> relations,
            Function<CatalogRelation, @Nullable Object> getProperty) {
        Map<Integer, Object> valuesByOid = new HashMap<>();
        relations.forEach(relation -> valuesByOid.computeIfAbsent(relation.oid(), _ -> getProperty.apply(relation)));
        return ObjectNames.findValue(bindArgument(call, "regclass", binder), valuesByOid);
    }

    private static Expression bindArgument(
            FunctionCall call, String typeName, Function<SqlExpression, Expression> binder) {
        return binder.apply(createCast(call.arguments().getFirst(), typeName));
    }

    private Expression inlineCall(FunctionCall call, String body, Function<SqlExpression, Expression> binder) {
        if (++inlinedCallCount > MAX_INLINED_CALL_COUNT) {
            throw call.position()
                    .createError(
                            ErrorCode.INVALID_SQL,
                            SqlState.STATEMENT_TOO_COMPLEX,
                            "The query expands to more than " + MAX_INLINED_CALL_COUNT + " calls of system functions");
        }
        if (!body.contains("$")) {
            // An unused argument must still be valid.
            call.arguments().forEach(argument -> requireNonNull(binder.apply(argument)));
        }
        return binder.apply(Parser.parseExpression(body, call.arguments()));
    }

    private Expression bindSetting(FunctionCall call, Function<SqlExpression, Expression> binder) {
        List<SqlExpression> arguments = call.arguments();
        Expression allowsMissing =
                arguments.size() == 1 ? Scalars.FALSE : binder.apply(createCast(arguments.get(1), "boolean"));
        if (!(binder.apply(createCast(arguments.getFirst(), "text")) instanceof Literal name
                && allowsMissing instanceof Literal)) {
            throw call.position()
                    .createError(ErrorCode.UNSUPPORTED, "The arguments of current_setting must be constants");
        }
        String key = name.text();
        if (key == null) {
            return name;
        }
        String value = SessionParameter.findByKey(key)
                .map(parameter -> parameter.getValue(session.settings()))
                .orElse(session.settings().get(key.toLowerCase(Locale.ROOT)));
        if (value == null && allowsMissing.equals(Scalars.FALSE)) {
            throw SessionParameter.createUnknownKeyError(key);
        }
        return new Literal(Type.VARCHAR, value);
    }

    private @Nullable Expression bindCast(TypeCast cast, Function<SqlExpression, Expression> binder) {
        TypeReference type = cast.type();
        String baseName = BASE_TYPES_BY_NAME.get(type.name());
        if (baseName != null) {
            TypeReference baseType =
                    new TypeReference(type.position(), baseName, type.modifiers(), null, type.isArray());
            return binder.apply(new TypeCast(cast.position(), cast.operand(), baseType, cast.kind()));
        }
        return Type.OID_ALIASES.containsKey(type.name()) && !type.isArray() && cast.kind() != CastKind.TRY
                ? getNames(type.name()).castValue(cast.position(), binder.apply(cast.operand()))
                : null;
    }

    private ObjectNames getNames(String typeName) {
        return namesByType.computeIfAbsent(typeName, _ -> new ObjectNames(typeName, objects));
    }

    private static SqlExpression createCast(SqlExpression operand, String typeName) {
        return new TypeCast(operand.position(), operand, new TypeReference(operand.position(), typeName));
    }
}
