package dev.zaffre.sql.parser;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.validate.SqlValidatorUtil;

/** Gives output columns the names that PostgreSQL does. Those may repeat, whereas Calcite needs unique aliases. */
final class ColumnNames {
    /** A hidden column that is NULL only where an outer join found no row of its table. No name in a query has a line break. */
    static final String ROW_MARKER = "row\nmarker";

    private static final String ANONYMOUS = "?column?";
    private static final Pattern OPERATOR_NAME = Pattern.compile("and|or|not|in|i?r?like|(not|is|between) .*|\\W.*");

    private final Map<String, String> namesByAlias = new HashMap<>();
    private final Set<SqlParserPos> referencePositions = new HashSet<>();

    /** Returns the name of a normalized select item that has no alias. */
    static String deriveName(SqlNode expression) {
        return deriveName(expression, true);
    }

    /** A cast or CASE has the name of its value; if that has none and it {@code isOutermost}, that of its type or "case". */
    private static String deriveName(SqlNode expression, boolean isOutermost) {
        if (expression instanceof SqlIdentifier identifier) {
            return identifier.names.getLast();
        }
        if (expression instanceof SqlSelect select) {
            return select.getSelectList().getFirst() instanceof SqlCall alias
                    ? deriveName(alias.operand(1))
                    : ANONYMOUS;
        }
        if (!(expression instanceof SqlCall call)) {
            return ANONYMOUS;
        }
        if (call.isA(Set.of(SqlKind.FILTER, SqlKind.ORDER_BY))
                || call.getOperator().getName().equals(OpaqueFunction.SUBQUERY)) {
            return deriveName(call.operand(0));
        }
        return switch (Operation.find(call.getOperator())) {
            case Operation.Cast cast ->
                deriveLastOperandName(call, isOutermost ? cast.target().name() : ANONYMOUS);
            case Operation.Named _
            when OpaqueFunction.hasName(call, "case") -> deriveLastOperandName(call, isOutermost ? "case" : ANONYMOUS);
            case Operation.Aggregate aggregate -> aggregate.name();
            case Operation.Window window -> window.definition().name();
            case Operation.Named named
            when !OPERATOR_NAME.matcher(named.name()).matches() -> named.name().replace(" from", "");
            case null, default -> ANONYMOUS;
        };
    }

    private static String deriveLastOperandName(SqlCall call, String defaultName) {
        String name = deriveName(call.operand(call.operandCount() - 1), false);
        return name.equals(ANONYMOUS) ? defaultName : name;
    }

    /** Returns the aliases of the items of {@code select}, as {@link #createAlias} takes them. */
    static Set<String> collectAliases(SqlSelect select) {
        return select.getSelectList().stream()
                .map(item -> String.valueOf(SqlValidatorUtil.alias(item)).toLowerCase(Locale.ROOT))
                .collect(Collectors.toCollection(HashSet::new));
    }

    /** Returns an alias for {@code nameOrAlias} that is not in {@code usedAliases}, and adds it to them. */
    String createAlias(String nameOrAlias, Set<String> usedAliases) {
        String name = getOriginalName(nameOrAlias);
        String alias = usedAliases.contains(name.toLowerCase(Locale.ROOT)) ? name + "\n" + usedAliases.size() : name;
        usedAliases.add(alias.toLowerCase(Locale.ROOT));
        namesByAlias.put(alias, name);
        return alias;
    }

    /** Returns the name for which {@code alias} was created, or {@code alias} if it is the name of a table's column. */
    String getOriginalName(String alias) {
        return namesByAlias.getOrDefault(alias, alias);
    }

    void recordReference(SqlIdentifier column) {
        referencePositions.add(column.getParserPosition());
    }

    /** Returns whether {@code column} is a name in the query's text, rather than part of the expansion of a star. */
    boolean isReference(SqlIdentifier column) {
        return referencePositions.contains(column.getParserPosition());
    }

    /** Returns the names of the output columns of a validated query. */
    List<String> listNames(SqlNode query) {
        return switch (query) {
            case SqlSelect select ->
                select.getSelectList().stream().map(this::getName).toList();
            case SqlWith with -> listNames(with.body);
            case SqlCall values
            when values.getKind() == SqlKind.VALUES ->
                IntStream.rangeClosed(1, values.<SqlCall>operand(0).operandCount())
                        .mapToObj(ordinal -> "column" + ordinal)
                        .toList();
            default -> listNames(((SqlCall) query).operand(0));
        };
    }

    private String getName(SqlNode item) {
        String alias = requireNonNull(SqlValidatorUtil.alias(item));
        return alias.startsWith("EXPR$")
                ? "column" + (Integer.parseInt(alias.substring("EXPR$".length())) + 1)
                : getOriginalName(alias);
    }
}
