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
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.plan.access.Catalog;
import dev.zaffre.sql.ast.Query;
import dev.zaffre.sql.binder.BindInputs;
import dev.zaffre.sql.binder.Binder;
import dev.zaffre.sql.binder.ParameterValues;
import dev.zaffre.sql.function.FunctionBinder;
import dev.zaffre.sql.function.Session;
import dev.zaffre.sql.function.TypeName;
import dev.zaffre.sql.logical.Decomposition;
import dev.zaffre.sql.logical.LogicalQuery;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.optimizer.JoinPolicy;
import dev.zaffre.sql.optimizer.PlanningContext;
import dev.zaffre.sql.parser.Parser;
import dev.zaffre.sql.system.PostgresCatalog;
import dev.zaffre.sql.view.ViewRewriter;
import dev.zaffre.testing.OperatorHarness;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Evaluates expressions with the parser, the binder and the kernels, which takes a fraction of the time of a query. */
final class ZaffreEvaluator {
    private static final Map<Operand, List<Object>> VALUES_BY_OPERAND =
            Maps.toMap(Operand.ALL, ZaffreEvaluator::parseValues);

    private final Session session;

    ZaffreEvaluator(ZoneId zone) {
        session = Session.create("ann", zone, Instant.EPOCH);
    }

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
        List<List<Object>> rows = VALUES_BY_OPERAND.get(expression.first()).stream()
                .flatMap(first ->
                        VALUES_BY_OPERAND.get(expression.second()).stream().map(second -> Arrays.asList(first, second)))
                .toList();
        try (OperatorHarness harness = new OperatorHarness(1)) {
            return evaluateBatch(
                    bound,
                    harness.createBatch(types, rows),
                    harness.getFragment().memory());
        }
    }

    private Expression bindExpression(String sql, List<Type> types) {
        List<TableColumn> columns = List.of(
                new TableColumn("a", types.getFirst(), 0, 0, null, null),
                new TableColumn("b", types.getLast(), 0, 0, null, null));
        Catalog catalog = new OperandCatalog(new TableSchema("operands", "v1", columns, 1, null));
        PlanningContext planning = PlanningContext.create(
                catalog, new JoinPolicy.Limits(0, 0, 0, /* avoidsBroadcasts= */ false), Set.of());
        BindInputs inputs = new BindInputs(
                catalog,
                new PostgresCatalog(catalog, session),
                session,
                new ParameterValues(List.of(), Map.of(), Map.of(), ParameterValues.Use.EXECUTION),
                planning,
                new ViewRewriter(planning, /* isEnabled= */ false));
        LogicalQuery query = Binder.bindQuery(
                        (Query) Parser.parseStatement("SELECT a, b, " + sql + " FROM operands")
                                .syntax(),
                        inputs,
                        true)
                .query();
        return Expressions.replaceColumns(
                Decomposition.of(query.root()).inline(query.outputs().getLast()),
                column -> new ColumnReference(query.outputs().indexOf(column), column.type()));
    }

    /** Evaluates the rows one by one only if one of them fails. */
    private List<Outcome> evaluateBatch(Expression expression, Batch batch, MemoryContext memory) {
        String type = getPostgresName(expression.type());
        IntStream rows = IntStream.range(0, batch.rowCount());
        try {
            Vector texts = Evaluator.create(
                            new FunctionBinder(session).bindCast(expression, new TypeName("text")), memory)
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

    private record OperandCatalog(TableSchema table) implements Catalog {
        @Override
        public List<TableSchema> listTables() {
            return List.of(table);
        }

        @Override
        public long countCandidateRows(PlanNode.Scan scan) {
            return table.rowCount();
        }

        @Override
        public boolean isUniqueKey(TableSchema schema, List<String> columnNames) {
            return false;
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
            case TIMESTAMPTZ -> "timestamp with time zone";
            default -> type.toString().toLowerCase(Locale.ROOT);
        };
    }
}
