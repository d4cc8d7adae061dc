package dev.zaffre.differential.postgres;

import com.google.common.collect.Maps;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.expression.Evaluator;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.sql.RetailCatalog;
import dev.zaffre.sql.binder.RelationBinder;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Decomposition;
import dev.zaffre.sql.logical.LogicalQuery;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.UniqueKeys;
import dev.zaffre.sql.optimizer.Estimator;
import dev.zaffre.sql.parser.Lexer;
import dev.zaffre.sql.parser.Parameters;
import dev.zaffre.sql.parser.QueryParser;
import dev.zaffre.sql.parser.Token;
import dev.zaffre.testing.OperatorHarness;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/** Evaluates expressions with the parser, the binder and the kernels, which takes a fraction of the time of a query. */
final class ZaffreEvaluator {
    /** The types change between cases. Only the binder reads them, so the parser's cache serves all combinations. */
    private final List<TableColumn> columns = new ArrayList<>();

    private final QueryParser parser = new QueryParser(
            List.of(new TableSchema("operands", "v1", columns, 1, null)), RelationBinder.FUNCTION_NAMES);
    private final UniqueKeys uniqueKeys = new UniqueKeys(new RetailCatalog());
    private final Map<Operand, List<Object>> valuesByOperand = Maps.toMap(Operand.ALL, ZaffreEvaluator::parseValues);

    /** Returns the outcome of each row of {@code expression}. */
    List<Outcome> evaluateCase(ExpressionCase expression) {
        List<Type> types =
                List.of(expression.first().getColumnType(), expression.second().getColumnType());
        Expression bound;
        try {
            bound = bindExpression(expression.toSql(), types);
        } catch (ZaffreException e) {
            return Collections.nCopies(expression.countRows(), describeError(null, e));
        }
        List<List<Object>> rows = valuesByOperand.get(expression.first()).stream()
                .flatMap(first ->
                        valuesByOperand.get(expression.second()).stream().map(second -> Arrays.asList(first, second)))
                .toList();
        try (OperatorHarness harness = new OperatorHarness(1)) {
            return evaluateBatch(
                    bound,
                    harness.createBatch(types, rows),
                    harness.getFragment().memory());
        }
    }

    private Expression bindExpression(String sql, List<Type> types) {
        columns.clear();
        columns.add(new TableColumn("a", types.getFirst(), 0, 0, null, null));
        columns.add(new TableColumn("b", types.getLast(), 0, 0, null, null));
        List<Token> tokens = Lexer.tokenize("SELECT a, b, " + sql + " FROM operands");
        ColumnRegistry registry = new ColumnRegistry();
        LogicalQuery query = RelationBinder.bind(
                parser.parse(tokens, Parameters.bindNulls(tokens)),
                registry,
                uniqueKeys,
                new Estimator(uniqueKeys.catalog(), registry, 0, false));
        return Expressions.replaceColumns(
                Decomposition.of(query.root()).inline(query.outputs().getLast()),
                column -> new ColumnReference(query.outputs().indexOf(column), column.type()));
    }

    /** Evaluates the rows one by one only if one of them fails. */
    private static List<Outcome> evaluateBatch(Expression expression, Batch batch, MemoryContext memory) {
        String type = getPostgresName(expression.type());
        IntStream rows = IntStream.range(0, batch.rowCount());
        try {
            Vector texts = Evaluator.create(Scalars.cast(expression, Type.VARCHAR), memory)
                    .evaluate(batch);
            return rows.mapToObj(row -> new Outcome(type, (String) JavaValues.get(texts, row), null))
                    .toList();
        } catch (ZaffreException e) {
            return batch.rowCount() == 1
                    ? List.of(describeError(type, e))
                    : rows.mapToObj(row -> evaluateBatch(expression, batch.slice(row, 1), memory)
                                    .getFirst())
                            .toList();
        }
    }

    private static Outcome describeError(String type, ZaffreException error) {
        return new Outcome(type, null, error.getCode() + ": " + error.getMessage());
    }

    private static List<Object> parseValues(Operand operand) {
        return operand.values().stream()
                .map(text ->
                        ((Literal) Scalars.cast(new Literal(Type.VARCHAR, text), operand.getColumnType())).getValue())
                .toList();
    }

    private static String getPostgresName(Type type) {
        return switch (type.kind()) {
            case DOUBLE -> "double precision";
            case DECIMAL -> "numeric";
            case VARCHAR -> "text";
            case VARBINARY -> type.equals(Type.UUID) ? "uuid" : "bytea";
            case TIMESTAMP -> "timestamp without time zone";
            default -> type.toString().toLowerCase(Locale.ROOT);
        };
    }
}
