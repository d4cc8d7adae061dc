package dev.zaffre.sql;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.Catalog;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.PlanningBudget;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.sql.parser.Lexer;
import dev.zaffre.sql.parser.Token;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Plans a SQL condition on the rows of one stored table. */
public final class PredicatePlanner {
    private static final Pattern LINE_NUMBER = Pattern.compile("(?<=^At line )\\d+");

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
        String sql = "SELECT 1 FROM \"" + tableName.replace("\"", "\"\"") + "\" WHERE (\n" + predicate + "\n)";
        try {
            requireOneExpression(predicate);
            QueryPlanner planner = new QueryPlanner(new SchemaCatalog(tables), Configuration.DEFAULTS);
            long limitBytes = Runtime.getRuntime().maxMemory() / 8;
            return new PlanningBudget(limitBytes, "an eighth of the Java heap", _ -> {}).runPlanning(() -> {
                QueryPlan plan = planner.plan(sql);
                PlanningBudget.chargeBytes(QueryPlanner.estimateHeapBytes(plan));
                return findScan(plan, tableName);
            });
        } catch (ZaffreException e) {
            // The predicate starts in the second line of the statement.
            String message = LINE_NUMBER
                    .matcher(String.valueOf(e.getMessage()))
                    .replaceFirst(match -> Integer.toString(Integer.parseInt(match.group()) - 1));
            throw new ZaffreException(e.getCode(), "Invalid predicate: " + message, e);
        }
    }

    private static void requireOneExpression(String predicate) {
        int depth = 0;
        for (Token token : Lexer.tokenize("\n" + predicate)) {
            if (token.is("(")) {
                depth++;
            } else if (token.is(")") && --depth < 0) {
                throw token.position().createError(ErrorCode.INVALID_SQL, "Unmatched closing parenthesis");
            }
        }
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
                        "expected a condition on the columns of " + tableName + ", without a subquery");
        };
    }
}
