package dev.zaffre.differential.postgres;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.regex.Pattern;

/** An expression over the operands {@code a} and {@code b}. Its rows are the pairs of their values, ordered by those of {@code a}. */
record ExpressionCase(String template, Operand first, Operand second) {
    private static final Pattern OPERAND_NAME = Pattern.compile("\\b[ab]\\b");

    /** Returns {@code template} with every combination of operands. */
    static List<ExpressionCase> listCombinations(String template) {
        boolean isBinary = OPERAND_NAME
                .matcher(template)
                .results()
                .anyMatch(name -> name.group().equals("b"));
        return Lists.cartesianProduct(Operand.ALL, isBinary ? Operand.ALL : List.of(Operand.NULL)).stream()
                .map(pair -> new ExpressionCase(template, pair.getFirst(), pair.getLast()))
                .toList();
    }

    String toSql() {
        return OPERAND_NAME.matcher(template).replaceAll(name -> {
            Operand operand = name.group().equals("a") ? first : second;
            return operand.isLiteral() ? operand.sql() : name.group();
        });
    }

    int countRows() {
        return first.values().size() * second.values().size();
    }

    String getFirstValue(int row) {
        return first.values().get(row / second.values().size());
    }

    String getSecondValue(int row) {
        return second.values().get(row % second.values().size());
    }
}
