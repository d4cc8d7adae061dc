package dev.zaffre.sql.system;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.PropertyResources;
import dev.zaffre.plan.Catalog;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.SqlExpression.CastKind;
import dev.zaffre.sql.ast.SqlExpression.Collate;
import dev.zaffre.sql.ast.SqlExpression.FunctionCall;
import dev.zaffre.sql.ast.SqlExpression.NullLiteral;
import dev.zaffre.sql.ast.SqlExpression.TypeCast;
import dev.zaffre.sql.ast.TypeReference;
import dev.zaffre.sql.binder.SystemCatalog;
import dev.zaffre.sql.binder.SystemCatalog.ConstantTable;
import dev.zaffre.sql.function.Session;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.parser.Parser;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Resolves the relations, functions and types of {@code pg_catalog} and {@code information_schema} for one statement. */
public final class PostgresCatalog implements SystemCatalog {
    private static final Map<String, String> BODIES_BY_SIGNATURE =
            PropertyResources.loadResource(PostgresCatalog.class, "functions.properties");
    private static final Map<String, String> BASE_TYPES_BY_NAME = Map.of("oid", "int8", "name", "text");
    /** A body may repeat an argument, so nested calls grow exponentially. */
    private static final int MAX_INLINED_CALL_COUNT = 10_000;

    private final Session session;
    private final CatalogObjects objects;
    private final SystemRows rows;
    private final Map<String, ObjectNames> namesByType = new HashMap<>();

    private boolean readsSystemRelation;
    private int inlinedCallCount;

    public PostgresCatalog(Catalog catalog, Session session) {
        this.session = session;
        objects = new CatalogObjects(catalog);
        rows = new SystemRows(objects, session);
    }

    @Override
    public @Nullable ConstantTable findRelation(@Nullable String schemaName, String name) {
        SystemRelation relation =
                SystemRelation.findRelation(requireNonNullElse(schemaName, CatalogObjects.PG_CATALOG), name);
        readsSystemRelation |= relation != null;
        return relation == null ? null : rows.createTable(relation);
    }

    @Override
    public @Nullable ConstantTable findFunctionRows(String name) {
        return null;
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
        return (schemaName == null || schemaName.equals(CatalogObjects.PG_CATALOG))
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
            case "current_user/0", "session_user/0" -> Scalars.toLiteral(session.user());
            case "current_catalog/0", "current_database/0" -> Scalars.toLiteral(rows.getDatabaseName());
            case "current_setting/1", "current_setting/2" -> bindSetting(call, binder);
            case "set_config/3" ->
                throw call.position()
                        .createError(
                                ErrorCode.UNSUPPORTED,
                                "set_config is supported only in a PostgreSQL session, as a select item with constant arguments in a query without other clauses");
            case "to_regclass/1", "to_regnamespace/1", "to_regproc/1", "to_regtype/1" ->
                getNames(name.substring("to_".length()))
                        .findOid(binder.apply(createCast(call.arguments().getFirst(), "text")));
            default -> {
                String body = BODIES_BY_SIGNATURE.get(signature);
                yield body == null ? null : inlineCall(call, body, binder);
            }
        };
    }

    private Expression inlineCall(FunctionCall call, String body, Function<SqlExpression, Expression> binder) {
        if (++inlinedCallCount > MAX_INLINED_CALL_COUNT) {
            throw call.position()
                    .createError(
                            ErrorCode.INVALID_SQL,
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
            throw SettingException.createUnknownKeyError(key);
        }
        return new Literal(Type.VARCHAR, value);
    }

    /**
     * An OID alias is not a type of the engine. It is an OID under a cast to a number, and a name under one to text. By itself, it
     * converts a name to its OID and an OID to its name.
     */
    private @Nullable Expression bindCast(TypeCast cast, Function<SqlExpression, Expression> binder) {
        TypeReference type = cast.type();
        String baseName = BASE_TYPES_BY_NAME.get(type.name());
        if (baseName != null) {
            TypeReference baseType =
                    new TypeReference(type.position(), baseName, type.modifiers(), null, type.isArray());
            return binder.apply(new TypeCast(cast.position(), cast.operand(), baseType, cast.kind()));
        }
        if (isAliasCast(cast)) {
            Expression operand = binder.apply(cast.operand());
            Expression oid = convertToOid(cast, operand);
            return operand.type().equals(Type.VARCHAR)
                    ? oid
                    : getNames(type.name()).formatOid(oid);
        }
        if (!(cast.operand() instanceof TypeCast alias && isAliasCast(alias))
                || type.isArray()
                || !type.modifiers().isEmpty()) {
            return null;
        }
        Expression oid = convertToOid(alias, binder.apply(alias.operand()));
        Type target = binder.apply(createCast(new NullLiteral(type.position()), type.name()))
                .type();
        if (!target.equals(Type.VARCHAR) && !target.isInteger()) {
            throw cast.position()
                    .createError(
                            ErrorCode.INVALID_SQL, "Cannot cast " + alias.type().name() + " to " + target);
        }
        return target.isInteger()
                ? Scalars.cast(oid, target)
                : getNames(alias.type().name()).formatOid(oid);
    }

    private Expression convertToOid(TypeCast cast, Expression operand) {
        if (operand.type().equals(Type.VARCHAR)) {
            return Scalars.cast(
                    getNames(cast.type().name()).parseOid(cast.position(), Scalars.cast(operand, Type.VARCHAR)),
                    Type.BIGINT);
        }
        if (!operand.type().isInteger()) {
            throw cast.position()
                    .createError(
                            ErrorCode.INVALID_SQL,
                            "Cannot cast " + operand.type() + " to "
                                    + cast.type().name());
        }
        return Scalars.cast(operand, Type.BIGINT);
    }

    private ObjectNames getNames(String typeName) {
        return namesByType.computeIfAbsent(typeName, _ -> new ObjectNames(typeName, objects));
    }

    private static boolean isAliasCast(TypeCast cast) {
        return ObjectNames.isAliasType(cast.type().name()) && !cast.type().isArray() && cast.kind() != CastKind.TRY;
    }

    private static SqlExpression createCast(SqlExpression operand, String typeName) {
        return new TypeCast(operand.position(), operand, new TypeReference(operand.position(), typeName));
    }
}
