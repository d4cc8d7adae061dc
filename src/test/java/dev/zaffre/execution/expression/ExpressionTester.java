package dev.zaffre.execution.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Strings;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.testing.OperatorHarness;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds expressions, and compares their evaluation with a model that computes one row of Java values. */
final class ExpressionTester {
    /** Computes one row; it throws ArithmeticException where the evaluator must fail. */
    @FunctionalInterface
    interface Model {
        Object compute(List<Object> row);
    }

    private ExpressionTester() {}

    static Call createCall(ScalarFunction function, Type type, Expression... arguments) {
        return new Call(function, List.of(arguments), type);
    }

    static ColumnReference createColumn(int index, Type type) {
        return new ColumnReference(index, type);
    }

    static Literal createText(String text) {
        return new Literal(Type.VARCHAR, text);
    }

    static Literal createInteger(long value) {
        return Literal.of(Type.BIGINT, value);
    }

    static Object evaluateConstant(ScalarFunction function, Type type, Expression... arguments) {
        return ConstantFolder.evaluate(createCall(function, type, arguments)).getValue();
    }

    static void assertFails(Expression constant, ErrorCode code, String messagePart) {
        assertThatThrownBy(() -> ConstantFolder.evaluate(constant))
                .hasMessageContaining(messagePart)
                .isInstanceOfSatisfying(
                        ZaffreException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(code));
    }

    /** Verifies a function of one column for each of {@code types}, whose result is NULL if an argument is. */
    static void verifyFunction(
            ScalarFunction function, Type resultType, List<Type> types, List<List<Object>> rows, Model model) {
        Expression[] columns = IntStream.range(0, types.size())
                .mapToObj(index -> createColumn(index, types.get(index)))
                .toArray(Expression[]::new);
        verifyExpression(createCall(function, resultType, columns), types, rows, propagateNulls(model));
    }

    static Model propagateNulls(Model model) {
        return row -> row.stream().anyMatch(Objects::isNull) ? null : model.compute(row);
    }

    /** Verifies the rows in batches of several sizes and encodings, and each failing row alone. */
    static void verifyExpression(Expression expression, List<Type> types, List<List<Object>> rows, Model model) {
        List<List<Object>> validRows = new ArrayList<>();
        try (OperatorHarness harness = new OperatorHarness(1)) {
            MemoryContext memory = harness.getFragment().memory();
            for (List<Object> row : rows) {
                try {
                    model.compute(row);
                    validRows.add(row);
                } catch (ArithmeticException _) {
                    Batch batch = harness.createBatch(types, List.of(row));
                    assertThatThrownBy(
                                    () -> Evaluator.create(expression, memory).evaluate(batch),
                                    "%s on %s",
                                    expression,
                                    row)
                            .isInstanceOf(ZaffreException.class);
                }
            }
            Batch flatBatch = scrambleNullRows(harness.createBatch(types, validRows));
            Evaluator evaluator = Evaluator.create(expression, memory);
            for (Batch batch : List.of(encodeStrings(flatBatch, memory), flatBatch, encodeStrings(flatBatch, memory))) {
                for (int batchSize : new int[] {1, 7, validRows.size()}) {
                    for (int firstRow = 0; firstRow < validRows.size(); firstRow += batchSize) {
                        int count = Math.min(batchSize, validRows.size() - firstRow);
                        Batch slice = batch.slice(firstRow, count);
                        List<List<Object>> sliceRows = validRows.subList(firstRow, firstRow + count);
                        verifyValues(expression, evaluator.evaluate(slice), sliceRows, model);
                    }
                }
                if (expression.type().equals(Type.BOOLEAN)) {
                    verifySelection(expression, new Predicate(expression, memory), batch, validRows, model);
                }
            }
        }
    }

    private static void verifyValues(Expression expression, Vector result, List<List<Object>> rows, Model model) {
        assertThat(result.type()).isEqualTo(expression.type());
        for (int row = 0; row < rows.size(); row++) {
            assertThat(JavaValues.get(result, row))
                    .as("%s on %s", expression, rows.get(row))
                    .isEqualTo(model.compute(rows.get(row)));
        }
    }

    private static void verifySelection(
            Expression condition, Predicate predicate, Batch batch, List<List<Object>> rows, Model model) {
        int count = predicate.select(batch);
        assertThat(Arrays.copyOf(predicate.getRows(), count))
                .as("%s on %s", condition, rows)
                .isEqualTo(IntStream.range(0, rows.size())
                        .filter(row -> Objects.equals(model.compute(rows.get(row)), true))
                        .toArray());
    }

    /** Puts zeros, extremes and NaNs under the NULL flags of numbers. */
    private static Batch scrambleNullRows(Batch batch) {
        long[] words = {0, Long.MIN_VALUE, 3, -1, Long.MAX_VALUE};
        for (Vector column : batch.columns()) {
            for (int index = 0; index < batch.rowCount() * column.getWordCount(); index++) {
                if (column.getLayout() != Layout.STRING && column.isNull(index / column.getWordCount())) {
                    column.values().setLong(index, words[index % words.length]);
                }
            }
        }
        return batch;
    }

    /** Encodes each string column with a new dictionary, which also holds a value that no row has. */
    private static Batch encodeStrings(Batch batch, MemoryContext memory) {
        List<Vector> columns = new ArrayList<>(batch.columns());
        columns.replaceAll(column -> {
            if (column.getLayout() != Layout.STRING) {
                return column;
            }
            Dictionary dictionary = new Dictionary(memory, batch.rowCount() + 2, Long.MAX_VALUE);
            dictionary.intern(Strings.EMPTY_ADDRESS, 1);
            Buffer codes = memory.allocate(8L * batch.rowCount());
            for (int row = 0; row < batch.rowCount(); row++) {
                codes.setLong(row, dictionary.intern(column.getStringAddress(row), column.getStringLength(row)));
            }
            return new Vector(column.type(), codes, column.nulls(), dictionary);
        });
        return new Batch(batch.rowCount(), columns);
    }

    /** Returns rows with one value of each supplier, of which one in ten is replaced by NULL. */
    static List<List<Object>> generateRows(Random random, int rowCount, Supplier<?>... suppliers) {
        return Stream.generate(() -> Arrays.stream(suppliers)
                        .<Object>map(supplier -> random.nextInt(10) == 0 ? null : supplier.get())
                        .toList())
                .limit(rowCount)
                .toList();
    }
}
