package dev.zaffre.sql.parser;

import static java.util.Objects.requireNonNull;

import dev.zaffre.common.ErrorCode;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.validate.DelegatingScope;
import org.apache.calcite.sql.validate.ListScope;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the USING and NATURAL joins of each SELECT as joins with ON, and the references to their merged columns.
 * Calcite resolves those only in some clauses.
 */
final class MergedColumns {
    /** A column that a star or an unqualified name can denote. */
    private record FromColumn(String name, SqlNode value, boolean isMerged) {}

    private final SqlValidator validator;
    private final RewrittenSql source;
    private final ColumnNames columnNames;
    private final Map<Operation.MergedColumn, TypeName> mergedColumnTypes;
    /** The visible columns of each SELECT that merges columns, and of the conditions of its joins. */
    private final IdentityHashMap<SqlNode, List<FromColumn>> columnsByScopeNode = new IdentityHashMap<>();

    MergedColumns(
            SqlValidator validator,
            RewrittenSql source,
            ColumnNames columnNames,
            Map<Operation.MergedColumn, TypeName> mergedColumnTypes) {
        this.validator = validator;
        this.source = source;
        this.columnNames = columnNames;
        this.mergedColumnTypes = mergedColumnTypes;
    }

    /** Rewrites {@code select} in place, after the queries that enclose it. */
    void rewriteSelect(SqlSelect select) {
        SqlNode from = select.getFrom();
        if (from != null && mergesColumns(from)) {
            List<FromColumn> columns = rewriteFrom(from);
            columnsByScopeNode.put(select, columns);
            expandStars(select, columns);
            mapClauses(select, value -> resolve(value, columns), key -> resolve(key, columns));
        }
        List<ListScope> scopes = listScopes(select);
        if (scopes.stream().skip(1).anyMatch(scope -> columnsByScopeNode.containsKey(scope.getNode()))) {
            resolveOuterColumns(select, scopes);
        }
    }

    /** Returns the scopes whose tables {@code select} sees, from its own outwards. */
    private List<ListScope> listScopes(SqlSelect select) {
        List<ListScope> scopes = new ArrayList<>();
        SqlValidatorScope scope = validator.getRawSelectScope(select);
        while (scope instanceof DelegatingScope nested) {
            if (nested instanceof ListScope tables) {
                scopes.add(tables);
            }
            scope = nested.getParent();
        }
        return scopes;
    }

    private void resolveOuterColumns(SqlSelect select, List<ListScope> scopes) {
        UnaryOperator<SqlNode> resolver = value -> NameValidator.mapSimpleNames(
                value,
                name -> scopes.stream()
                        .filter(scope -> scope.getChildren().stream()
                                .anyMatch(table -> table.getRowType().getField(name.getSimple(), false, false) != null))
                        .findFirst()
                        .map(scope -> resolve(name, columnsByScopeNode.getOrDefault(scope.getNode(), List.of())))
                        .orElse(name));
        mapJoinConditions(select.getFrom(), resolver);
        mapClauses(
                select,
                resolver,
                key -> NameValidator.mapSimpleNames(
                        key, name -> NameValidator.mapInputOrderKey(name, select, resolver)));
    }

    private static void mapJoinConditions(@Nullable SqlNode from, UnaryOperator<SqlNode> mapper) {
        if (from instanceof SqlJoin join) {
            mapJoinConditions(join.getLeft(), mapper);
            mapJoinConditions(join.getRight(), mapper);
            if (join.getCondition() != null) {
                join.setOperand(5, mapper.apply(join.getCondition()));
            }
        }
    }

    private static boolean mergesColumns(SqlNode from) {
        return from instanceof SqlJoin join
                && (join.isNatural()
                        || join.getConditionType() == JoinConditionType.USING
                        || mergesColumns(join.getLeft())
                        || mergesColumns(join.getRight()));
    }

    private void expandStars(SqlSelect select, List<FromColumn> columns) {
        Set<String> aliases = ColumnNames.collectAliases(select);
        List<SqlNode> items = new ArrayList<>();
        for (SqlNode item : select.getSelectList()) {
            if (!(item instanceof SqlIdentifier star) || star.names.size() > 1) {
                items.add(item);
            } else {
                columns.forEach(column -> items.add(
                        SqlValidatorUtil.addAlias(column.value(), columnNames.createAlias(column.name(), aliases))));
            }
        }
        select.setSelectList(new SqlNodeList(items, select.getSelectList().getParserPosition()));
    }

    /** {@code keyMapper} applies to GROUP BY, QUALIFY and DISTINCT ON, where an output alias can hide an outer column. */
    private static void mapClauses(SqlSelect select, UnaryOperator<SqlNode> mapper, UnaryOperator<SqlNode> keyMapper) {
        select.setSelectList(
                QueryNormalizer.mapList(select.getSelectList(), item -> NameValidator.mapAliased(item, mapper)));
        if (select.getWhere() != null) {
            select.setWhere(mapper.apply(select.getWhere()));
        }
        if (select.getGroup() != null) {
            select.setGroupBy(QueryNormalizer.mapList(select.getGroup(), keyMapper));
        }
        if (select.getHaving() != null) {
            select.setHaving(mapper.apply(select.getHaving()));
        }
        if (select.getQualify() != null) {
            select.setQualify(keyMapper.apply(select.getQualify()));
        }
        if (select.getOrderList() != null) {
            select.setOrderBy(QueryNormalizer.mapList(
                    select.getOrderList(), key -> NameValidator.mapInputOrderKey(key, select, mapper)));
        }
    }

    /** Returns the columns of an item of FROM, in the order of a star. */
    private List<FromColumn> rewriteFrom(SqlNode from) {
        if (!(from instanceof SqlJoin join)) {
            String table = requireNonNull(SqlValidatorUtil.alias(from));
            return requireNonNull(validator.getNamespace(from)).getRowType().getFieldNames().stream()
                    .filter(name -> !name.equals(ColumnNames.ROW_MARKER))
                    .map(name -> new FromColumn(
                            columnNames.getOriginalName(name),
                            new SqlIdentifier(List.of(table, name), from.getParserPosition()),
                            false))
                    .toList();
        }
        List<FromColumn> left = new ArrayList<>(rewriteFrom(join.getLeft()));
        List<FromColumn> right = new ArrayList<>(rewriteFrom(join.getRight()));
        SqlNode condition = join.getCondition();
        if (condition instanceof SqlNodeList || join.isNatural()) {
            List<FromColumn> merged = merge(join, left, right);
            return Stream.of(merged, left, right).flatMap(List::stream).toList();
        }
        left.addAll(right);
        columnsByScopeNode.put(join, left);
        if (condition != null) {
            join.setOperand(5, resolve(condition, left));
        }
        return left;
    }

    /** Gives {@code join} an ON condition, and moves the columns that it merges out of {@code left} and {@code right}. */
    private List<FromColumn> merge(SqlJoin join, List<FromColumn> left, List<FromColumn> right) {
        List<String> names = join.getCondition() instanceof SqlNodeList using
                ? using.stream()
                        .map(name -> ((SqlIdentifier) name).names.getLast())
                        .toList()
                : left.stream()
                        .map(FromColumn::name)
                        .filter(name -> !find(name, right).isEmpty())
                        .toList();
        List<FromColumn> merged = new ArrayList<>();
        List<SqlNode> equalities = new ArrayList<>();
        for (String name : names) {
            List<SqlNode> pair = List.of(take(name, left, join), take(name, right, join));
            List<SqlNode> sides = join.getJoinType() == JoinType.RIGHT ? pair.reversed() : pair;
            Operation.MergedColumn column =
                    new Operation.MergedColumn(name, RewrittenSql.getLineNumber(join.getJoinTypeNode()));
            equalities.add(new OpaqueFunction("=", column).createCall(join.getParserPosition(), sides));
            SqlNode value = join.getJoinType() == JoinType.FULL
                    ? OpaqueFunction.createCall("coalesce", join, pair)
                    : sides.getFirst();
            TypeName type = mergedColumnTypes.get(column);
            if (type != null && join.getJoinType() != JoinType.FULL) {
                value = OpaqueFunction.createCast(type, column.lineNumber())
                        .createCall(join.getParserPosition(), value);
            }
            merged.add(new FromColumn(name, value, true));
        }
        SqlNode condition = OpaqueFunction.createCall("and", join, equalities);
        join.setOperand(1, SqlLiteral.createBoolean(false, join.getParserPosition()));
        join.setOperand(4, JoinConditionType.ON.symbol(join.getParserPosition()));
        join.setOperand(5, OpaqueFunction.createCall(Operation.CONDITION, join, List.of(condition)));
        return merged;
    }

    private SqlNode take(String name, List<FromColumn> side, SqlJoin join) {
        List<FromColumn> matches = find(name, side);
        if (matches.size() != 1) {
            throw source.getPosition(join)
                    .createError(
                            ErrorCode.INVALID_SQL,
                            "The join column '" + name + "' must occur exactly once on each side of the join");
        }
        side.remove(matches.getFirst());
        return matches.getFirst().value();
    }

    private static List<FromColumn> find(String name, List<FromColumn> candidates) {
        return candidates.stream()
                .filter(column -> column.name().equalsIgnoreCase(name))
                .toList();
    }

    private static SqlNode resolve(SqlNode expression, List<FromColumn> visibleColumns) {
        return NameValidator.mapSimpleNames(expression, name -> {
            List<FromColumn> matches = find(name.getSimple(), visibleColumns);
            return matches.size() == 1 && matches.getFirst().isMerged()
                    ? matches.getFirst().value()
                    : name;
        });
    }
}
