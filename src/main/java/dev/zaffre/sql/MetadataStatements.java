package dev.zaffre.sql;

import static dev.zaffre.sql.logical.Scalars.toLiteral;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.Fragment.Placement;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.PlanPrinter;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.RelationName;
import dev.zaffre.plan.TableSchema;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** The statements that the planner answers itself, with a plan of constant rows. */
public final class MetadataStatements {
    private MetadataStatements() {}

    /** Answers {@code SHOW TABLES}. */
    static QueryPlan showTables(List<TableSchema> tables) {
        return createPlan(
                List.of(
                        new Column("table_name", Type.VARCHAR),
                        new Column("row_count", Type.BIGINT),
                        new Column("lookup_key", Type.VARCHAR)),
                tables.stream()
                        .sorted(Comparator.comparing(TableSchema::name))
                        .map(table -> List.of(
                                toLiteral(RelationName.formatKey(table.name())),
                                toLiteral(table.rowCount()),
                                new Literal(Type.VARCHAR, table.lookupKey())))
                        .toList());
    }

    /** Answers {@code DESCRIBE table}. */
    static QueryPlan describeTable(TableSchema table) {
        return createPlan(
                List.of(new Column("column_name", Type.VARCHAR), new Column("column_type", Type.VARCHAR)),
                table.columns().stream()
                        .map(column -> List.of(
                                toLiteral(column.name()), toLiteral(Objects.toString(column.type(), "UNSUPPORTED"))))
                        .toList());
    }

    /** Answers {@code EXPLAIN}. Each of {@code notes} is a line after the plan. */
    static QueryPlan explain(QueryPlan plan, List<String> notes) {
        return createTextPlan(PlanPrinter.print(plan) + String.join("\n", notes));
    }

    /** Plans {@code EXPLAIN ANALYZE}. The coordinator replaces the rows once it has run {@code plan}. */
    static QueryPlan explainAnalyze(QueryPlan plan) {
        QueryPlan text = explain(plan, List.of());
        return new QueryPlan(
                text.columns(),
                List.of(),
                text.fragments(),
                true,
                text.estimatedRowCount(),
                text.estimatedRowSize(),
                plan);
    }

    /** Returns a plan with the column of {@code EXPLAIN}, and one row for each line of {@code text}. */
    public static QueryPlan createTextPlan(String text) {
        return createPlan(
                List.of(new Column("plan", Type.VARCHAR)),
                text.lines().map(line -> List.of(toLiteral(line))).toList());
    }

    private static QueryPlan createPlan(List<Column> columns, List<List<Literal>> rows) {
        PlanNode values = new PlanNode.Values(columns.stream().map(Column::type).toList(), rows);
        Fragment root = new Fragment(0, values, Placement.ROOT, new Output.Gather(null), rows.size(), null);
        return new QueryPlan(columns, List.of(), List.of(root), true, rows.size(), 128);
    }
}
