package dev.zaffre.sql.system;

import com.google.common.base.Enums;
import com.google.common.base.Splitter;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.PlanningBudget;
import dev.zaffre.plan.RelationName;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.access.Authorizer;
import dev.zaffre.plan.access.Principal;
import dev.zaffre.plan.access.Privilege;
import dev.zaffre.plan.access.Rights;
import dev.zaffre.plan.access.Securable;
import dev.zaffre.sql.ast.SqlExpression.FunctionCall;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.system.CatalogObjects.CatalogRelation;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Binds {@code has_table_privilege} and its relatives, whose user and privileges must be constants. */
record PrivilegeFunctions(CatalogObjects objects, Function<String, ObjectNames> getNames) {
    static final Pattern NAME = Pattern.compile("has_(table|any_column|column|schema|database)_privilege|pg_has_role");

    /** {@code arguments} are an optional user, the object, for a column its name or number, and a list of privileges. */
    Expression bindCall(FunctionCall call, List<Expression> arguments) {
        String name = call.name().getSimpleName();
        int objectIndex = arguments.size() - (name.equals("has_column_privilege") ? 3 : 2);
        if (objectIndex != 0 && objectIndex != 1) {
            throw call.position()
                    .createError(
                            ErrorCode.INVALID_SQL,
                            "The function " + name + " does not take " + arguments.size() + " arguments");
        }
        if (arguments.stream().map(Scalars::resolveText).anyMatch(Scalars::isNull)) {
            return Scalars.NULL_BOOLEAN;
        }
        Authorizer authorizer = objectIndex == 0
                ? objects.getAuthorizer()
                : findAuthorizer(requireConstant(call, arguments.getFirst()));
        Expression object = arguments.get(objectIndex);
        if (name.equals("pg_has_role")) {
            Principal member = authorizer.getPrincipal();
            return mapOids(
                    call,
                    "regrole",
                    object,
                    objects.getRoleOids(),
                    role -> member.isAdministrator() || member.granteeNames().contains(role));
        }
        Predicate<Securable> isHeld = securable -> hasAny(call, arguments.getLast(), authorizer, securable, null);
        return switch (name) {
            case "has_database_privilege" -> Literal.of(Type.BOOLEAN, isHeld.test(Securable.DATABASE));
            case "has_schema_privilege" ->
                mapOids(
                        call,
                        "regnamespace",
                        object,
                        objects.getSchemaOids(),
                        schema -> isSystemSchema(schema)
                                ? listPrivileges(call, arguments.getLast()).contains("USAGE")
                                : isHeld.test(Securable.ofSchema(schema)));
            default -> bindRelationCall(call, arguments.subList(objectIndex, arguments.size()), authorizer);
        };
    }

    private Expression bindRelationCall(FunctionCall call, List<Expression> arguments, Authorizer authorizer) {
        String name = call.name().getSimpleName();
        Map<String, Boolean> resultsByKey = new HashMap<>();
        Expression key =
                Scalars.cast(getNames.apply("regclass").castValue(call.position(), arguments.getFirst()), Type.VARCHAR);
        for (CatalogRelation relation : objects.listRelations()) {
            if (key instanceof Literal oid && !String.valueOf(relation.oid()).equals(oid.text())) {
                continue;
            }
            Securable object = relation.object();
            Predicate<@Nullable String> isHeld = column -> object == null
                    ? listPrivileges(call, arguments.getLast()).contains("SELECT")
                    : hasAny(call, arguments.getLast(), authorizer, object, column);
            List<String> columnNames =
                    relation.streamColumns().map(Column::name).toList();
            if (name.equals("has_column_privilege")) {
                for (int index = 0; index < columnNames.size(); index++) {
                    String column =
                            arguments.get(1).type().isInteger() ? String.valueOf(index + 1) : columnNames.get(index);
                    PlanningBudget.chargeNode(column.length());
                    resultsByKey.put(relation.oid() + "." + column, isHeld.test(columnNames.get(index)));
                }
            } else {
                resultsByKey.put(
                        String.valueOf(relation.oid()),
                        isHeld.test(null)
                                || (name.contains("any") && columnNames.stream().anyMatch(isHeld)));
            }
        }
        if (name.equals("has_column_privilege")) {
            key = Scalars.call(
                    ScalarFunction.CONCAT,
                    Type.VARCHAR,
                    key,
                    Scalars.toLiteral("."),
                    Scalars.cast(arguments.get(1), Type.VARCHAR));
        }
        return Scalars.cast(ObjectNames.findValue(key, resultsByKey), Type.BOOLEAN);
    }

    private Expression mapOids(
            FunctionCall call,
            String typeName,
            Expression object,
            Map<String, Integer> oidsByName,
            Predicate<String> isHeld) {
        Map<Integer, Boolean> resultsByOid = new HashMap<>();
        oidsByName.forEach((name, oid) -> resultsByOid.put(oid, isHeld.test(name)));
        return Scalars.cast(
                ObjectNames.findValue(getNames.apply(typeName).castValue(call.position(), object), resultsByOid),
                Type.BOOLEAN);
    }

    private Authorizer findAuthorizer(String userName) {
        Authorizer own = objects.getAuthorizer();
        if (userName.equals(objects.getSession().user())) {
            return own;
        }
        if (!own.getPrincipal().granteeNames().contains(userName)) {
            own.requireAdministrator("ask for the privileges of another user");
        }
        return new Authorizer(own.getRules().getPrincipal(userName), own.getRules());
    }

    /** Every user may connect. Only an owner has the privileges that cannot be granted, such as one WITH GRANT OPTION. */
    private static boolean hasAny(
            FunctionCall call,
            Expression privileges,
            Authorizer authorizer,
            Securable object,
            @Nullable String columnName) {
        Rights rights = authorizer.getRights(object);
        return listPrivileges(call, privileges).stream()
                .anyMatch(name -> name.equals("CONNECT")
                        || Enums.getIfPresent(Privilege.class, name.equals("TEMP") ? "TEMPORARY" : name)
                                .toJavaUtil()
                                .map(privilege -> object.listPrivileges().contains(privilege)
                                        && rights.hasPrivilege(privilege, columnName))
                                .orElse(rights.isOwner()));
    }

    private static List<String> listPrivileges(FunctionCall call, Expression privileges) {
        return Splitter.on(',')
                .trimResults()
                .splitToList(requireConstant(call, privileges).toUpperCase(Locale.ROOT));
    }

    private static boolean isSystemSchema(String name) {
        return CatalogObjects.BUILT_IN_SCHEMA_OIDS.containsKey(name) && !name.equals(RelationName.PUBLIC_SCHEMA);
    }

    private static String requireConstant(FunctionCall call, Expression value) {
        if (Scalars.resolveText(value) instanceof Literal literal && literal.getValue() instanceof String text) {
            return text;
        }
        throw call.position()
                .createError(
                        ErrorCode.UNSUPPORTED,
                        "The user and the privileges of " + call.name() + " must be string constants");
    }
}
