package dev.zaffre.sql;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.PlanningBudget;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.RelationName;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.access.AccessRules;
import dev.zaffre.plan.access.Authorizer;
import dev.zaffre.plan.access.Catalog;
import dev.zaffre.plan.access.Principal;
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
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Plans the condition of a {@code table} command on the rows of one stored table. SQL statements do not use it. */
public final class PredicatePlanner {
    /** It knows only {@code tables}, so it refuses to describe the database instead of giving a partial answer. */
    private record SchemaCatalog(List<TableSchema> tables) implements Catalog, AccessRules {
        @Override
        public Authorizer getAuthorizer() {
            return new Authorizer(Authorizer.createUnrestricted().getPrincipal(), this);
        }

        /** The plan may reach a worker of any release. */
        @Override
        public boolean supportsVersion(int clusterVersion) {
            return false;
        }

        @Override
        public Principal getPrincipal(String name) {
            throw createRefusal();
        }

        @Override
        public List<TableSchema> findTables(String name) {
            return tables.stream()
                    .filter(table -> table.name().equalsIgnoreCase(name))
                    .toList();
        }

        @Override
        public List<TableSchema> listTables() {
            throw createRefusal();
        }

        @Override
        public Collection<String> listSchemaNames() {
            throw createRefusal();
        }

        @Override
        public List<? extends Record> listClusterRows(String relationName) {
            throw createRefusal();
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
        return prefixError(() -> {
            QueryPlanner planner = new QueryPlanner(new SchemaCatalog(tables), Configuration.DEFAULTS);
            long limitBytes = Runtime.getRuntime().maxMemory() / 8;
            return new PlanningBudget(limitBytes, "an eighth of the Java heap", _ -> {}).runPlanning(() -> {
                QueryPlan plan = planner.planQuery(
                        selectRows(tableName, parsePredicate(predicate)), new SqlStatement(predicate));
                PlanningBudget.chargeBytes(QueryPlanner.estimateHeapBytes(plan));
                return findScan(plan, tableName);
            });
        });
    }

    /** Returns whether {@code predicate} depends on a row of {@code table} alone. Throws unless it is exactly one expression. */
    public static boolean readsOnlyRow(TableSchema table, String predicate) {
        if (!SyntaxTrees.findNodes(prefixError(() -> parsePredicate(predicate)), Query.class)
                .isEmpty()) {
            return false;
        }
        try {
            var _ = planPredicate(List.of(table), table.name(), predicate);
            return true;
        } catch (ZaffreException e) {
            if (e.getCode() != ErrorCode.UNSUPPORTED) {
                throw e;
            }
            return false;
        }
    }

    private static SqlExpression parsePredicate(String predicate) {
        return QueryPlanner.refuseDeepNesting(() -> Parser.parseExpression(predicate));
    }

    private static <T> T prefixError(Supplier<T> step) {
        try {
            return step.get();
        } catch (ZaffreException e) {
            throw new ZaffreException(e.getCode(), "Invalid predicate: " + e.getMessage(), e);
        }
    }

    private static Query selectRows(String tableName, SqlExpression predicate) {
        Position position = predicate.position();
        RelationName name = RelationName.parseKey(tableName);
        QualifiedName qualified = new QualifiedName(
                List.of(new Identifier(position, name.schemaName()), new Identifier(position, name.simpleName())));
        return new Query(new Select(
                position,
                List.of(new SelectItem(new NumberLiteral(position, "1"), null)),
                List.of(new NamedTable(qualified, null)),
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
            default -> throw createRefusal();
        };
    }

    private static ZaffreException createRefusal() {
        return new ZaffreException(
                ErrorCode.UNSUPPORTED,
                "expected a condition on the columns of the table, without a subquery or a function of the system catalogs."
                        + " `table delete` and the SQL statement DELETE accept those");
    }
}
