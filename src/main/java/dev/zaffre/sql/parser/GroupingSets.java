package dev.zaffre.sql.parser;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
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
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.apache.calcite.util.Litmus;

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
     * literal that is a key is always separated, because Calcite would replace every equal literal with that key.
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
            if (isLiteral(values.get(index)) || (sets.size() > 1 && findIndex(earlierKeys, values.get(index)) >= 0)) {
                OpaqueFunction copy = new OpaqueFunction(
                        Operation.KEY_COPY + index,
                        new Operation.Named(Operation.KEY_COPY, RewrittenSql.getLineNumber(item)));
                items.set(
                        index,
                        NameValidator.mapAliased(item, value -> copy.createCall(item.getParserPosition(), value)));
            }
            earlierKeys.add(values.get(index));
        }
    }

    private static boolean isLiteral(SqlNode node) {
        return node instanceof SqlCall call
                && switch (Operation.find(call.getOperator())) {
                    case Operation.Constant _, Operation.Placeholder _ -> true;
                    case Operation.Cast _ -> isLiteral(call.operand(0));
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
