package dev.zaffre.sql.parser;

import dev.zaffre.common.ErrorCode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.jspecify.annotations.Nullable;

/** Copies a parsed query with opaque expressions, and names its output columns. */
final class QueryNormalizer {
    private static final int MAX_GROUPING_SET_COUNT = 256;
    private static final int MAX_WITH_QUERY_COUNT = 128;

    /** The operand of a SELECT that holds its WINDOW clause. */
    private static final int WINDOW_CLAUSE_INDEX = 6;

    private final RewrittenSql source;
    private final ColumnNames columnNames;
    private final ExpressionNormalizer expressions;
    /** Whether an ON with a subquery, or with a column that is qualified by a table before a comma, sees those tables. */
    private final boolean extendsJoinScope;

    private int withQueryCount;
    private boolean hasRestrictedJoinScope;

    QueryNormalizer(
            RewrittenSql source, ColumnNames columnNames, FunctionNames functionNames, boolean extendsJoinScope) {
        this.extendsJoinScope = extendsJoinScope;
        this.source = source;
        this.columnNames = columnNames;
        this.expressions = new ExpressionNormalizer(source, columnNames, functionNames, this::normalizeSubquery);
    }

    /** Returns whether {@link #extendsJoinScope} would make more tables visible in the normalized query. */
    boolean hasRestrictedJoinScope() {
        return hasRestrictedJoinScope;
    }

    /** Normalizes a query or an item of FROM. */
    SqlNode normalize(SqlNode node) {
        return expressions.descend(node, () -> switch (node) {
            case SqlIdentifier table -> table;
            case SqlSelect select -> expressions.withNamedWindows(select, () -> normalizeSelect(select));
            case SqlOrderBy sort -> {
                SqlNodeList order =
                        expressions.withNamedWindows(sort.query, () -> mapList(sort.orderList, this::normalizeKey));
                yield new SqlOrderBy(
                        sort.getParserPosition(),
                        normalize(sort.query instanceof SqlOrderBy inner ? selectAll(inner) : sort.query),
                        order,
                        checkRowCount(sort.offset),
                        checkRowCount(sort.fetch));
            }
            case SqlWith with -> {
                SqlWith copy = SqlNode.clone(with);
                copy.withList = mapList(with.withList, this::normalize);
                copy.body = normalize(with.body);
                yield copy;
            }
            case SqlWithItem item -> {
                checkLimit(item, ++withQueryCount, MAX_WITH_QUERY_COUNT, "WITH queries");
                SqlWithItem copy = SqlNode.clone(item);
                copy.query = normalize(item.query);
                yield copy;
            }
            case SqlJoin join -> normalizeJoin(join);
            default -> normalizeOperator((SqlCall) node);
        });
    }

    /** In ORDER BY, Calcite takes the name of a WITH query for a column unless a SELECT encloses it. */
    private SqlNode normalizeSubquery(SqlNode query) {
        SqlNode unordered = query instanceof SqlOrderBy sort ? sort.query : query;
        return normalize(unordered instanceof SqlWith ? selectAll(query) : query);
    }

    /** Calcite cannot validate an ORDER BY or LIMIT directly above another. */
    private static SqlSelect selectAll(SqlNode query) {
        SqlParserPos position = query.getParserPosition();
        return new SqlSelect(
                position,
                null,
                SqlNodeList.of(SqlIdentifier.star(position)),
                query,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null);
    }

    private SqlNode normalizeOperator(SqlCall call) {
        return switch (call.getKind()) {
            case UNION, INTERSECT, EXCEPT -> mapOperands(call, this::normalize);
            case AS ->
                new TableAlias(
                        call.getOperandList().stream().map(this::normalize).toList(), call.getParserPosition());
            case VALUES -> mapOperands(call, row -> mapOperands((SqlCall) row, expressions::normalize));
            default ->
                throw source.getPosition(call).createError(ErrorCode.UNSUPPORTED, "Table functions are not supported");
        };
    }

    private SqlNode normalizeSelect(SqlSelect select) {
        SqlSelect copy = SqlNode.clone(select);
        Set<String> aliases = new HashSet<>();
        SqlNodeList items = mapList(select.getSelectList(), UnaryOperator.identity());
        List<SqlNode> windowFilters = new ArrayList<>();
        if (select.getQualify() != null) {
            windowFilters.add(expressions.normalizeCondition(select.getQualify()));
        }
        if (items.getFirst() instanceof SqlCall keys && OpaqueFunction.hasName(keys, Operation.DISTINCT_ON)) {
            windowFilters.add(OpaqueFunction.createCall(
                    Operation.DISTINCT_ON,
                    items.removeFirst(),
                    keys.getOperandList().stream().map(this::normalizeKey).toList()));
        }
        copy.setQualify(
                windowFilters.isEmpty() ? null : OpaqueFunction.createCall(Operation.LIST, select, windowFilters));
        copy.setOperand(WINDOW_CLAUSE_INDEX, new SqlNodeList(select.getParserPosition()));
        copy.setSelectList(mapList(items, item -> normalizeSelectItem(item, aliases)));
        if (select.getWhere() != null) {
            copy.setWhere(expressions.normalizeCondition(select.getWhere()));
        }
        if (select.getGroup() != null
                && select.getGroup().size() == 1
                && OpaqueFunction.hasName(select.getGroup().getFirst(), Operation.GROUP_BY_ALL)) {
            copy.setGroupBy(
                    SqlNodeList.of(OpaqueFunction.createCall(Operation.GROUP_BY_ALL, select.getGroup(), List.of())));
        } else if (select.getGroup() != null) {
            checkLimit(
                    select.getGroup(),
                    GroupingSets.countSets(select.getGroup()),
                    MAX_GROUPING_SET_COUNT,
                    "grouping sets");
            copy.setGroupBy(GroupingSets.expandClause(mapList(select.getGroup(), this::normalizeKey)));
        }
        if (select.getHaving() != null) {
            copy.setHaving(expressions.normalizeCondition(select.getHaving()));
        }
        if (select.getFrom() != null) {
            copy.setFrom(addRowMarkers(normalize(select.getFrom())));
        }
        return copy;
    }

    /** Adds {@link ColumnNames#ROW_MARKER} to the tables of a normalized FROM clause whose rows are counted. */
    private SqlNode addRowMarkers(SqlNode from) {
        if (from instanceof SqlJoin join) {
            join.setLeft(addRowMarkers(join.getLeft()));
            join.setRight(addRowMarkers(join.getRight()));
            return join;
        }
        String tableName = SqlValidatorUtil.alias(from);
        if (tableName == null || !expressions.isCounted(tableName)) {
            return from;
        }
        SqlSelect marked = selectAll(from);
        SqlNode marker = expressions.isDistinctlyCounted(tableName)
                ? OpaqueFunction.createCall(Operation.ROW_KEY, from, List.of())
                : expressions.normalize(SqlLiteral.createBoolean(true, from.getParserPosition()));
        marked.getSelectList().add(SqlValidatorUtil.addAlias(marker, ColumnNames.ROW_MARKER));
        return SqlValidatorUtil.addAlias(marked, tableName);
    }

    private SqlNode normalizeSelectItem(SqlNode item, Set<String> aliases) {
        if (item instanceof SqlIdentifier identifier && identifier.isStar()) {
            return item;
        }
        SqlNode expression = expressions.normalize(SqlUtil.stripAs(item));
        String name = item.getKind() == SqlKind.AS
                ? ((SqlCall) item).<SqlIdentifier>operand(1).getSimple()
                : ColumnNames.deriveName(expression);
        SqlParserPos position = item.getParserPosition();
        return SqlStdOperatorTable.AS.createCall(
                position, expression, new SqlIdentifier(columnNames.createAlias(name, aliases), position));
    }

    private SqlNode normalizeJoin(SqlJoin join) {
        SqlNode condition = join.getCondition();
        SqlJoin copy = new SqlJoin(
                join.getParserPosition(),
                normalize(join.getLeft()),
                join.isNaturalNode(),
                join.getJoinTypeNode(),
                normalize(join.getRight()),
                join.getConditionTypeNode(),
                condition == null || condition instanceof SqlNodeList
                        ? condition
                        : expressions.normalizeCondition(condition));
        boolean dependsOnPrecedence =
                join.getJoinType().generatesNullsOnLeft() || join.isNatural() || condition instanceof SqlNodeList;
        if (dependsOnPrecedence) {
            return moveBelowComma(copy);
        }
        if (copy.getJoinType() == JoinType.COMMA
                || !(copy.getLeft() instanceof SqlJoin comma)
                || comma.getJoinType() != JoinType.COMMA) {
            return copy;
        }
        if (mayReadTableOf(copy.getCondition(), comma.getLeft()) || isMarkedAfterComma(comma.getRight())) {
            return extendsJoinScope ? copy : moveBelowComma(markAfterComma(copy));
        }
        return moveBelowComma(copy);
    }

    /** Returns a copy of {@code join} with {@link Operation#AFTER_COMMA} around its condition, which is TRUE for a cross join. */
    private SqlJoin markAfterComma(SqlJoin join) {
        hasRestrictedJoinScope = true;
        SqlParserPos position = join.getParserPosition();
        SqlNode condition = Objects.requireNonNullElseGet(
                join.getCondition(), () -> expressions.normalizeCondition(SqlLiteral.createBoolean(true, position)));
        return new SqlJoin(
                position,
                join.getLeft(),
                join.isNaturalNode(),
                (join.getJoinType() == JoinType.CROSS ? JoinType.INNER : join.getJoinType()).symbol(position),
                join.getRight(),
                JoinConditionType.ON.symbol(position),
                OpaqueFunction.createCall(Operation.AFTER_COMMA, condition, List.of(condition)));
    }

    private static boolean isMarkedAfterComma(SqlNode from) {
        return from instanceof SqlJoin join
                && join.getCondition() instanceof SqlCall condition
                && OpaqueFunction.hasName(condition, Operation.AFTER_COMMA);
    }

    /** Returns whether {@code node} has a subquery, or a column that is qualified with the name of a table of {@code from}. */
    private static boolean mayReadTableOf(@Nullable SqlNode node, SqlNode from) {
        if (from instanceof SqlJoin join) {
            return mayReadTableOf(node, join.getLeft()) || mayReadTableOf(node, join.getRight());
        }
        return switch (node) {
            case SqlIdentifier column ->
                column.names.size() > 1
                        && column.names.get(column.names.size() - 2).equalsIgnoreCase(SqlValidatorUtil.alias(from));
            case SqlCall call ->
                call.isA(SqlKind.QUERY)
                        || call.getOperandList().stream().anyMatch(operand -> mayReadTableOf(operand, from));
            case SqlNodeList list -> list.stream().anyMatch(element -> mayReadTableOf(element, from));
            case null, default -> false;
        };
    }

    /** Rewrites {@code (a, b) JOIN c}, which is how Calcite parses {@code a, b JOIN c}, as {@code a, (b JOIN c)}. */
    private static SqlJoin moveBelowComma(SqlJoin join) {
        if (join.getJoinType() == JoinType.COMMA || !(join.getLeft() instanceof SqlJoin earlier)) {
            return join;
        }
        SqlJoin comma = moveBelowComma(earlier);
        if (comma.getJoinType() != JoinType.COMMA) {
            return join;
        }
        join.setLeft(comma.getRight());
        comma.setRight(join);
        return comma;
    }

    /** Normalizes an item of GROUP BY or ORDER BY, where an integer is the ordinal of an output column. */
    private SqlNode normalizeKey(SqlNode key) {
        if (key instanceof SqlNodeList emptyGroupingSet) {
            return emptyGroupingSet;
        }
        if (key instanceof SqlNumericLiteral ordinal && ordinal.isInteger()) {
            if (ordinal.getValueAs(BigDecimal.class).toBigInteger().bitLength() >= Integer.SIZE) {
                throw source.getPosition(key).createError(ErrorCode.INVALID_SQL, "Ordinal out of range");
            }
            return key;
        }
        return switch (key.getKind()) {
            case DESCENDING, NULLS_FIRST, NULLS_LAST, ROLLUP, CUBE, GROUPING_SETS, ROW ->
                mapOperands((SqlCall) key, this::normalizeKey);
            default -> expressions.normalize(key);
        };
    }

    private void checkLimit(SqlNode node, double count, int maximum, String description) {
        if (count > maximum) {
            throw source.getPosition(node)
                    .createError(ErrorCode.INVALID_SQL, "The query has more than " + maximum + " " + description);
        }
    }

    private @Nullable SqlNode checkRowCount(@Nullable SqlNode count) {
        if (count != null
                && !(count instanceof SqlNumericLiteral number
                        && number.isInteger()
                        && number.getValueAs(BigDecimal.class).toBigInteger().bitLength() < Long.SIZE)) {
            throw source.getPosition(count)
                    .createError(ErrorCode.INVALID_SQL, "LIMIT and OFFSET require a BIGINT constant, not " + count);
        }
        return count;
    }

    static SqlNode mapOperands(SqlCall call, UnaryOperator<SqlNode> mapper) {
        return call.getOperator()
                .createCall(
                        call.getParserPosition(),
                        call.getOperandList().stream().map(mapper).toList());
    }

    static SqlNodeList mapList(SqlNodeList list, UnaryOperator<SqlNode> mapper) {
        return new SqlNodeList(list.stream().map(mapper).toList(), list.getParserPosition());
    }
}
