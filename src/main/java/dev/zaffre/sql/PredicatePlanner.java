package dev.zaffre.sql;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Catalog;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.PlanningBudget;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.RelationName;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.sql.ast.FromItem.NamedTable;
import dev.zaffre.sql.ast.Identifier;
import dev.zaffre.sql.ast.Position;
import dev.zaffre.sql.ast.QualifiedName;
import dev.zaffre.sql.ast.Query;
import dev.zaffre.sql.ast.QueryBody.Select;
import dev.zaffre.sql.ast.QueryBody.SelectItem;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.SqlExpression.NumberLiteral;
import dev.zaffre.sql.ast.SyntaxTrees;
import dev.zaffre.sql.parser.Parser;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Plans a SQL condition on the rows of one stored table. */
public final class PredicatePlanner {
    private record SchemaCatalog(List<TableSchema> tables) implements Catalog {
        @Override
        public List<TableSchema> listTables() {
            return tables;
        }

        @Override
        public long countCandidateRows(PlanNode.Scan scan) {
            return 1;
        }

        @Override
        public boolean isUniqueKey(TableSchema table, List<String> columnNames) {
            return false;
        }
    }

    private PredicatePlanner() {}

    /** Returns the scan of the rows for which {@code predicate} is true; absent if it is never true. */
    public static Optional<PlanNode.Scan> planPredicate(List<TableSchema> tables, String tableName, String predicate) {
        return planWithinBudget(
                tables, tableName, null, () -> Parser.parseExpression(predicate), new SqlStatement(predicate));
    }

    /** Throws unless {@code predicate} is exactly one expression. */
    public static boolean hasSubquery(String predicate) {
        return prefixError(() -> QueryPlanner.refuseDeepNesting(
                () -> !SyntaxTrees.findNodes(Parser.parseExpression(predicate), Query.class)
                        .isEmpty()));
    }

    /** Plans a {@code predicate} that is a part of {@code statement}, which supplies its parameters and its session. */
    public static Optional<PlanNode.Scan> planPredicate(
            TableSchema table, SqlExpression predicate, SqlStatement statement) {
        return planWithinBudget(List.of(table), table.name(), null, () -> predicate, statement);
    }

    /** Plans a {@code predicate} in which {@code target} names {@code table}. */
    public static Optional<PlanNode.Scan> planPredicate(
            TableSchema table, NamedTable target, SqlExpression predicate, SqlStatement statement) {
        return planWithinBudget(List.of(table), table.name(), target, () -> predicate, statement);
    }

    private static Optional<PlanNode.Scan> planWithinBudget(
            List<TableSchema> tables,
            String tableName,
            @Nullable NamedTable target,
            Supplier<SqlExpression> parser,
            SqlStatement statement) {
        return prefixError(() -> {
            QueryPlanner planner = new QueryPlanner(new SchemaCatalog(tables), Configuration.DEFAULTS);
            long limitBytes = Runtime.getRuntime().maxMemory() / 8;
            return new PlanningBudget(limitBytes, "an eighth of the Java heap", _ -> {}).runPlanning(() -> {
                QueryPlan plan = planner.planQuery(
                        selectRows(tableName, target, QueryPlanner.refuseDeepNesting(parser)), statement);
                PlanningBudget.chargeBytes(QueryPlanner.estimateHeapBytes(plan));
                return findScan(plan, tableName);
            });
        });
    }

    private static <T> T prefixError(Supplier<T> step) {
        try {
            return step.get();
        } catch (ZaffreException e) {
            throw new ZaffreException(e.getCode(), "Invalid predicate: " + e.getMessage(), e);
        }
    }

    private static Query selectRows(String tableName, @Nullable NamedTable target, SqlExpression predicate) {
        Position position = predicate.position();
        RelationName name = RelationName.parseKey(tableName);
        QualifiedName qualified = new QualifiedName(
                List.of(new Identifier(position, name.schemaName()), new Identifier(position, name.simpleName())));
        return new Query(new Select(
                position,
                List.of(new SelectItem(new NumberLiteral(position, "1"), null)),
                List.of(target == null ? new NamedTable(qualified, null) : target),
                predicate));
    }

    private static Optional<PlanNode.Scan> findScan(QueryPlan plan, String tableName) {
        List<PlanNode> steps = plan.fragments().stream()
                .flatMap(fragment -> fragment.root().listSteps().stream())
                .filter(step -> !(step instanceof PlanNode.RemoteSource)
                        && !(step instanceof PlanNode.Project project && project.filter() == null))
                .toList();
        return switch (steps.getFirst()) {
            case PlanNode.Scan scan when steps.size() == 1 && scan.tableName().equals(tableName) -> Optional.of(scan);
            case PlanNode.Values values when steps.size() == 1 && values.rows().isEmpty() -> Optional.empty();
            default ->
                throw new ZaffreException(
                        ErrorCode.UNSUPPORTED,
                        "expected a condition on the columns of " + tableName
                                + ", without a subquery. `table delete` and the SQL statement DELETE accept one");
        };
    }
}
