package dev.zaffre.sql.parser;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.util.SqlShuttle;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.apache.calcite.util.Litmus;
import org.jspecify.annotations.Nullable;

/**
 * Expands ROLLUP, CUBE and GROUPING SETS into one list of grouping sets. Calcite drops some repeated sets and moves others to
 * a second aggregation, so each set gets a tag key for each bit of its index, which makes it unique.
 */
final class GroupingSets {
    private GroupingSets() {}

    /** Returns the number of grouping sets of {@code keys}, without expanding them. */
    static double countSets(SqlNode keys) {
        if (keys instanceof SqlNodeList list) {
            return list.stream().mapToDouble(GroupingSets::countSets).reduce(1, (a, b) -> a * b);
        }
        return switch (keys.getKind()) {
            case CUBE -> Math.pow(2, getOperands(keys).size());
            case ROLLUP -> getOperands(keys).size() + 1;
            case GROUPING_SETS ->
                getOperands(keys).stream().mapToDouble(GroupingSets::countSets).sum();
            default -> 1;
        };
    }

    /** Returns the GROUP BY clause {@code keys} with tagged sets, if it has several. */
    static SqlNodeList expandClause(SqlNodeList keys) {
        List<List<SqlNode>> sets = listSets(keys);
        if (sets.size() == 1) {
            return keys;
        }
        SqlParserPos position = keys.getParserPosition();
        Operation tag = new Operation.Named(Operation.GROUPING_SET_TAG, RewrittenSql.getLineNumber(keys));
        List<SqlNode> taggedSets = new ArrayList<>();
        for (List<SqlNode> set : sets) {
            List<SqlNode> taggedKeys = new ArrayList<>(set);
            listBits(taggedSets.size())
                    .forEach(bit -> taggedKeys.add(new OpaqueFunction("?tag " + bit, tag).createCall(position)));
            taggedSets.add(
                    taggedKeys.isEmpty()
                            ? new SqlNodeList(position)
                            : SqlStdOperatorTable.ROW.createCall(position, taggedKeys));
        }
        return new SqlNodeList(List.of(SqlStdOperatorTable.GROUPING_SETS.createCall(position, taggedSets)), position);
    }

    /**
     * Makes equal select items separate keys if the grouping sets denote several of them, as in {@code SELECT k AS a, k AS b
     * ... GROUP BY CUBE (a, b)}. A key that is neither an ordinal nor an alias denotes the first item that it equals. A
     * constant that is a key is always separated, because Calcite would replace every equal constant with that key.
     */
    static void separateEqualItems(
            SqlSelect select, UnaryOperator<SqlNode> qualifier, Predicate<SqlIdentifier> isInputColumn) {
        List<List<SqlNode>> sets = listSets(requireNonNull(select.getGroup()));
        SqlNodeList items = select.getSelectList();
        if (sets.size() == 1 && items.stream().noneMatch(item -> isLiteral(SqlUtil.stripAs(item)))) {
            return;
        }
        List<SqlNode> values = items.stream()
                .map(item -> qualifier.apply(SqlUtil.stripAs(item)))
                .toList();
        ToIntFunction<SqlNode> findItemIndex = key -> switch (key) {
            case SqlNumericLiteral ordinal -> ordinal.intValue(true) - 1;
            case SqlIdentifier name
            when name.isSimple() && !isInputColumn.test(name) ->
                Iterables.indexOf(items, item -> name.getSimple().equalsIgnoreCase(SqlValidatorUtil.alias(item)));
            default -> findIndex(values, qualifier.apply(key));
        };
        int[] itemIndexes = sets.stream()
                .flatMap(List::stream)
                .distinct()
                .mapToInt(findItemIndex)
                .filter(index -> index >= 0 && index < items.size())
                .distinct()
                .sorted()
                .toArray();
        List<SqlNode> earlierKeys = new ArrayList<>();
        for (int index : itemIndexes) {
            SqlNode item = items.get(index);
            SqlNode key = values.get(index);
            boolean isRepeated = findIndex(earlierKeys, key) >= 0;
            if (isLiteral(key) || (sets.size() > 1 && isRepeated)) {
                OpaqueFunction copy = new OpaqueFunction(
                        Operation.KEY_COPY + index,
                        new Operation.Named(Operation.KEY_COPY, RewrittenSql.getLineNumber(item)));
                items.set(
                        index,
                        NameValidator.mapAliased(item, value -> copy.createCall(item.getParserPosition(), value)));
                if (!isRepeated) {
                    SqlNode separatedKey = SqlUtil.stripAs(items.get(index));
                    mapKeyReferences(select, value -> key.equalsDeep(value, Litmus.IGNORE) ? separatedKey : value);
                }
            }
            earlierKeys.add(key);
        }
    }

    /** Applies {@code mapper} where a constant denotes a group key: to arguments of GROUPING and whole keys of clauses. */
    private static void mapKeyReferences(SqlSelect select, UnaryOperator<SqlNode> mapper) {
        select.setGroupBy(QueryNormalizer.mapList(requireNonNull(select.getGroup()), key -> mapKeys(key, mapper)));
        SqlShuttle shuttle = new SqlShuttle() {
            @Override
            public @Nullable SqlNode visit(SqlCall call) {
                if (Operation.find(call.getOperator()) instanceof Operation.Aggregate aggregate
                        && aggregate.name().equals("grouping")) {
                    return QueryNormalizer.mapOperands(call, mapper);
                }
                return call.isA(SqlKind.QUERY) ? call : super.visit(call);
            }
        };
        UnaryOperator<SqlNode> mapArguments = node -> requireNonNull(node.accept(shuttle));
        SqlNodeList items = select.getSelectList();
        for (int index = 0; index < items.size(); index++) {
            items.set(index, mapArguments.apply(items.get(index)));
        }
        if (select.getHaving() != null) {
            select.setHaving(mapArguments.apply(select.getHaving()));
        }
        if (select.getOrderList() != null) {
            select.setOrderBy(QueryNormalizer.mapList(
                    select.getOrderList(),
                    key -> NameValidator.mapInputOrderKey(mapArguments.apply(key), select, mapper)));
        }
    }

    /** Applies {@code mapper} to each key in {@code item}, an item of an expanded GROUP BY clause. */
    static SqlNode mapKeys(SqlNode item, UnaryOperator<SqlNode> mapper) {
        return item.isA(Set.of(SqlKind.GROUPING_SETS, SqlKind.ROW))
                ? QueryNormalizer.mapOperands((SqlCall) item, operand -> mapKeys(operand, mapper))
                : mapper.apply(item);
    }

    private static boolean isLiteral(SqlNode node) {
        return node instanceof SqlCall call
                && switch (Operation.find(call.getOperator())) {
                    case Operation.Constant _, Operation.Placeholder _ -> true;
                    case Operation.Cast _ -> isLiteral(call.operand(0));
                    case Operation.Named _ ->
                        call.operandCount() > 0
                                && call.getOperandList().stream().allMatch(GroupingSets::isLiteral);
                    case null, default -> false;
                };
    }

    static int findIndex(List<SqlNode> candidates, SqlNode expression) {
        return Iterables.indexOf(candidates, candidate -> expression.equalsDeep(candidate, Litmus.IGNORE));
    }

    private static List<List<SqlNode>> listSets(SqlNode keys) {
        if (keys instanceof SqlNodeList list) {
            return Lists.cartesianProduct(
                            list.stream().map(GroupingSets::listSets).toList())
                    .stream()
                    .map(parts -> parts.stream().flatMap(List::stream).toList())
                    .toList();
        }
        List<SqlNode> operands = getOperands(keys);
        return switch (keys.getKind()) {
            case CUBE ->
                IntStream.range(0, 1 << operands.size())
                        .mapToObj(mask -> flattenRows(
                                listBits(mask).mapToObj(operands::get).toList()))
                        .toList();
            case ROLLUP ->
                IntStream.rangeClosed(0, operands.size())
                        .mapToObj(length -> flattenRows(operands.subList(0, length)))
                        .toList();
            case GROUPING_SETS ->
                operands.stream().flatMap(operand -> listSets(operand).stream()).toList();
            default -> List.of(flattenRows(List.of(keys)));
        };
    }

    private static List<SqlNode> flattenRows(List<SqlNode> keys) {
        return keys.stream()
                .flatMap(key -> (key.getKind() == SqlKind.ROW ? flattenRows(getOperands(key)) : List.of(key)).stream())
                .toList();
    }

    private static IntStream listBits(int mask) {
        return BitSet.valueOf(new long[] {mask}).stream();
    }

    private static List<SqlNode> getOperands(SqlNode node) {
        return node instanceof SqlCall call ? call.getOperandList() : List.of();
    }
}
