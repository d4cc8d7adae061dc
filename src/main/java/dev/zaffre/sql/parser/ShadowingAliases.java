package dev.zaffre.sql.parser;

import dev.zaffre.common.Cancellation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.jspecify.annotations.Nullable;

/**
 * Renames each table of a subquery that has the name of a table of an enclosing query. Calcite qualifies a column with the
 * name of its table and then resolves it again, which would find the inner table for a column of the outer one.
 */
final class ShadowingAliases {
    /** No name in a query has a line break. */
    private static final String SUFFIX = "\nshadowing";

    /** The alias of each visible table, by the lower-case qualifiers that denote it. */
    private final Map<List<String>, String> aliasesByQualifier = new HashMap<>();

    private ShadowingAliases() {}

    /** Rewrites a normalized {@code query} in place, and returns it. */
    static SqlNode renameTables(SqlNode query) {
        var _ = new ShadowingAliases().rewriteNode(query);
        return query;
    }

    static String restoreNames(String message) {
        return message.replace(SUFFIX, "");
    }

    /** Returns the scope of an ORDER BY that follows {@code node}. */
    private ShadowingAliases rewriteNode(@Nullable SqlNode node) {
        Cancellation.throwIfCancelled();
        switch (node) {
            case SqlSelect select -> {
                return rewriteSelect(select);
            }
            case SqlWith with -> {
                with.withList.forEach(this::rewriteNode);
                return rewriteNode(with.body);
            }
            case SqlOrderBy sort -> sort.orderList.forEach(rewriteNode(sort.query)::rewriteNode);
            case SqlCall call -> call.getOperandList().forEach(this::rewriteNode);
            case SqlNodeList list -> list.forEach(this::rewriteNode);
            case SqlIdentifier column -> {
                String alias = aliasesByQualifier.get(toQualifier(column.names.subList(0, column.names.size() - 1)));
                if (alias != null && alias.endsWith(SUFFIX)) {
                    column.setNames(List.of(alias, column.names.getLast()), null);
                }
            }
            case null, default -> {}
        }
        return this;
    }

    private ShadowingAliases rewriteSelect(SqlSelect select) {
        Map<List<String>, String> ownAliases = new HashMap<>();
        List<SqlNode> clauses = new ArrayList<>(select.getOperandList());
        SqlNode from = select.getFrom();
        if (from != null) {
            clauses.remove(from);
            select.setFrom(rewriteFrom(from, ownAliases));
        }
        ShadowingAliases scope = createScope(ownAliases);
        clauses.forEach(scope::rewriteNode);
        return scope;
    }

    /** Returns the replacement of an item of FROM, and adds its tables to {@code ownAliases}. */
    private SqlNode rewriteFrom(SqlNode from, Map<List<String>, String> ownAliases) {
        if (from instanceof SqlJoin join) {
            Map<List<String>, String> joinedAliases = new HashMap<>();
            join.setLeft(rewriteFrom(join.getLeft(), joinedAliases));
            join.setRight(rewriteFrom(join.getRight(), joinedAliases));
            var _ = createScope(joinedAliases).rewriteNode(join.getCondition());
            ownAliases.putAll(joinedAliases);
            return join;
        }
        if (SqlUtil.stripAs(from) instanceof SqlCall query) {
            var _ = rewriteNode(query);
        }
        String name = SqlValidatorUtil.alias(from);
        if (name == null) {
            return from;
        }
        String outerAlias = aliasesByQualifier.get(toQualifier(List.of(name)));
        String alias = outerAlias == null ? name : outerAlias + SUFFIX;
        ownAliases.put(toQualifier(List.of(name)), alias);
        if (from.getKind() == SqlKind.AS) {
            ((SqlCall) from).setOperand(1, new SqlIdentifier(alias, from.getParserPosition()));
            return from;
        }
        ownAliases.put(toQualifier(List.of(QueryParser.SCHEMA_NAME, name)), alias);
        return outerAlias == null ? from : SqlValidatorUtil.addAlias(from, alias);
    }

    private ShadowingAliases createScope(Map<List<String>, String> ownAliases) {
        ShadowingAliases scope = new ShadowingAliases();
        scope.aliasesByQualifier.putAll(aliasesByQualifier);
        scope.aliasesByQualifier.putAll(ownAliases);
        return scope;
    }

    private static List<String> toQualifier(List<String> names) {
        return names.stream().map(name -> name.toLowerCase(Locale.ROOT)).toList();
    }
}
