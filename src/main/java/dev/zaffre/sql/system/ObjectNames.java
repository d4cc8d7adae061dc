package dev.zaffre.sql.system;

import static dev.zaffre.common.SqlIdentifiers.quoteName;
import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.ArrayText;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.PlanningBudget;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.ast.Position;
import dev.zaffre.sql.binder.UnknownTableException;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.system.CatalogObjects.CatalogRelation;
import dev.zaffre.storage.postgres.PostgresType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Converts between the names and the OIDs of one kind of object, for an OID alias type such as {@code regclass}. */
final class ObjectNames {
    private static final Map<String, PostgresType> TYPES_BY_ALIAS =
            Map.of("int", PostgresType.INT4, "decimal", PostgresType.NUMERIC, "float", PostgresType.FLOAT8);

    private final String typeName;
    private final Type type;
    private final Map<Integer, String> namesByOid = new HashMap<>();
    private final Map<String, Integer> oidsByLowerCaseName = new HashMap<>();

    /** The names with a capital letter, which only a quoted name matches exactly. */
    private final Map<String, Integer> oidsByQuotedName = new HashMap<>();

    ObjectNames(String typeName, CatalogObjects objects) {
        this.typeName = typeName;
        type = requireNonNull(Type.OID_ALIASES.get(typeName));
        switch (typeName) {
            case "regclass" -> {
                // A name in lower case wins over its other spellings in the search path.
                objects.listSearchedRelations().stream()
                        .sorted(Comparator.comparing(
                                relation -> hasCapitalLetter(relation.name().simpleName())))
                        .forEach(relation -> addObject(
                                relation.oid(), quoteName(relation.name().simpleName())));
                objects.listRelations().forEach(relation -> addRelation(relation, objects.getDatabaseName()));
            }
            case "regnamespace" -> objects.getSchemaOids().forEach((name, oid) -> addObject(oid, quoteName(name)));
            case "regrole" -> objects.getRoleOids().forEach((name, oid) -> addObject(oid, quoteName(name)));
            case "regproc" ->
                CatalogObjects.FUNCTION_OIDS.forEach((name, oid) -> addObject(oid, name, "pg_catalog." + name));
            default -> {
                for (PostgresType known : PostgresType.values()) {
                    addObject(
                            known.getOid(), known.getStandardName(), known.getName(), "pg_catalog." + known.getName());
                    addObject(
                            known.getArrayOid(),
                            known.getStandardName() + "[]",
                            known.getName() + "[]",
                            "_" + known.getName());
                }
                TYPES_BY_ALIAS.forEach((alias, known) -> addObject(known.getOid(), alias));
            }
        }
    }

    /** Returns the text of the value that {@code key} has in {@code valuesByKey}, or else NULL. */
    static Expression findValue(Expression key, Map<?, ?> valuesByKey) {
        List<String> entries = new ArrayList<>();
        if (Scalars.cast(key, Type.VARCHAR) instanceof Literal constant) {
            return Literal.of(
                    Type.VARCHAR,
                    valuesByKey.entrySet().stream()
                            .filter(entry -> entry.getKey().toString().equals(constant.text()))
                            .map(Map.Entry::getValue)
                            .findFirst()
                            .orElse(null));
        }
        valuesByKey.forEach((candidate, value) -> Collections.addAll(entries, candidate.toString(), value.toString()));
        PlanningBudget.chargeEncodedBytes(
                entries.stream().mapToLong(String::length).sum());
        return Scalars.call(
                ScalarFunction.MAP_VALUE,
                Type.VARCHAR,
                Scalars.cast(key, Type.VARCHAR),
                new Literal(Type.VARCHAR.toArrayType(), ArrayText.formatArray(entries)));
    }

    /** Returns the OID that the text {@code name} has, which is NULL for an unknown one. */
    Expression findOid(Expression name) {
        Expression unquoted = Scalars.call(
                ScalarFunction.REPLACE, Type.VARCHAR, name, Scalars.toLiteral("\""), Scalars.toLiteral(""));
        Expression oid = findValue(Scalars.call(ScalarFunction.LOWER, Type.VARCHAR, unquoted), oidsByLowerCaseName);
        return Scalars.cast(
                oidsByQuotedName.isEmpty() ? oid : Scalars.coalesce(findValue(name, oidsByQuotedName), oid), type);
    }

    /** Casts a name, or an OID or its digits, to this type. It fails for an unknown name. */
    Expression castValue(Position position, Expression value) {
        if (value.type().isInteger()) {
            return Scalars.cast(value, type);
        }
        if (!value.type().equals(Type.VARCHAR)) {
            throw position.createError(ErrorCode.INVALID_SQL, "Cannot cast " + value.type() + " to " + typeName);
        }
        Expression name = value instanceof Expression.Untyped untyped ? untyped.resolve(Type.VARCHAR) : value;
        Expression oid = Scalars.coalesce(Scalars.call(ScalarFunction.TRY_CAST, type, name), findOid(name));
        if (name instanceof Literal literal && !Scalars.isNull(name) && Scalars.isNull(oid)) {
            throw typeName.equals("regclass")
                    ? new UnknownTableException(position, "The relation '" + literal.text() + "' does not exist")
                    : position.createError(
                            ErrorCode.INVALID_SQL, "'" + literal.text() + "' is not a known " + typeName);
        }
        Expression failure = Scalars.raise(type, ErrorCode.INVALID_VALUE, "A name is not a known " + typeName);
        return Scalars.coalesce(
                oid, Scalars.createCase(Scalars.createPredicate(ScalarFunction.IS_NOT_NULL, name), failure));
    }

    /** Returns the name for {@code oid}, or else its digits. */
    Expression formatOid(Expression oid) {
        return Scalars.coalesce(findValue(oid, namesByOid), Scalars.cast(oid, Type.VARCHAR));
    }

    private void addRelation(CatalogRelation relation, String databaseName) {
        String name = quoteName(relation.name().schemaName()) + "."
                + quoteName(relation.name().simpleName());
        addObject(relation.oid(), name, databaseName + "." + name);
    }

    /** The first name that an OID gets is its text. */
    private void addObject(int oid, String... names) {
        for (String name : names) {
            namesByOid.putIfAbsent(oid, name);
            oidsByLowerCaseName.putIfAbsent(name.replace("\"", "").toLowerCase(Locale.ROOT), oid);
            if (hasCapitalLetter(name)) {
                oidsByQuotedName.putIfAbsent(name, oid);
            }
        }
    }

    private static boolean hasCapitalLetter(String name) {
        return !name.equals(name.toLowerCase(Locale.ROOT));
    }
}
