package dev.zaffre.plan;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Interval;
import dev.zaffre.common.Units;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats a plan as indented text. Steps are listed in execution order, and {@code #n} is the input column at index n. */
public final class PlanPrinter {
    /** The text is copied several times on its way into the rows of EXPLAIN. */
    private static final long HEAP_BYTES_PER_CHARACTER = 8;

    private static final int TYPICAL_TERM_LENGTH = 8;

    private static final Map<ScalarFunction, String> INFIX_OPERATORS = Map.ofEntries(
            Map.entry(ScalarFunction.AND, "AND"),
            Map.entry(ScalarFunction.OR, "OR"),
            Map.entry(ScalarFunction.EQUAL, "="),
            Map.entry(ScalarFunction.NOT_EQUAL, "<>"),
            Map.entry(ScalarFunction.LESS_THAN, "<"),
            Map.entry(ScalarFunction.LESS_THAN_OR_EQUAL, "<="),
            Map.entry(ScalarFunction.GREATER_THAN, ">"),
            Map.entry(ScalarFunction.GREATER_THAN_OR_EQUAL, ">="),
            Map.entry(ScalarFunction.ADD, "+"),
            Map.entry(ScalarFunction.SUBTRACT, "-"),
            Map.entry(ScalarFunction.MULTIPLY, "*"),
            Map.entry(ScalarFunction.DIVIDE, "/"));

    private PlanPrinter() {}

    public static String print(QueryPlan plan) {
        return PlanOutline.create(plan, Map.of()).formatText();
    }

    static String describe(ImageSpec image) {
        return "keys=" + image.keys()
                + (image instanceof ImageSpec.TableImage table
                        ? " shared " + table.tableName() + format(table.columns(), Column::name)
                        : " private");
    }

    static String formatColumns(List<Column> columns) {
        return format(columns, column -> column.name() + " " + column.type());
    }

    static String describe(Output output) {
        return switch (output) {
            case Output.Gather gather ->
                gather.combiner() == null ? "Gather" : "Gather combiner=" + describe(gather.combiner());
            case Output.Merge merge -> "Merge " + formatOrder(merge.order());
            case Output.Hash hash ->
                "Hash " + hash.keys()
                        + (hash.buckets() == null
                                ? ""
                                : " bucket_local=" + hash.buckets().columnNames());
            case Output.Range range -> "Range " + formatOrder(range.order());
            case Output.Modulo modulo -> "Modulo #" + modulo.column();
            case Output.Concatenate _ -> "Concatenate";
        };
    }

    static String describe(PlanNode step) {
        return switch (step) {
            case PlanNode.Scan scan -> {
                IntFunction<String> names = index -> scan.columns().get(index).name();
                yield "Scan " + scan.tableName() + format(scan.outputs(), names::apply)
                        + (scan.filter() == null ? "" : " filter=" + format(scan.filter(), names));
            }
            case PlanNode.Values values ->
                "Values rows=" + values.rows().size()
                        + (values.frames().isEmpty()
                                ? ""
                                : " frames=" + values.frames().size());
            case PlanNode.RemoteSource source -> "RemoteSource fragments=" + source.fragmentIds();
            case PlanNode.Project project ->
                "Project " + formatAll(project.projections()) + formatOption("filter", project.filter());
            case PlanNode.Unnest _ -> "Unnest";
            case PlanNode.RecursionStart start -> start.distinct() ? "RecursionStart distinct" : "RecursionStart";
            case PlanNode.RecursionEnd _ -> "RecursionEnd";
            case PlanNode.RandomColumn _ -> "RandomColumn";
            case PlanNode.Expand expand -> "Expand " + format(expand.projectionLists(), PlanPrinter::formatAll);
            case PlanNode.BroadcastJoin join
            when join.joinType() == JoinType.RUNTIME_FILTER ->
                "RuntimeFilter image=" + join.imageId() + " keys=" + join.probeKeys() + " outputs="
                        + join.probeOutputs();
            case PlanNode.BuildRuntimeFilter build ->
                "BuildRuntimeFilter " + (build.isPartitioned() ? "size=" : "max_size=")
                        + Units.formatSize((long) Long.BYTES * build.maxWordCount());
            case PlanNode.BroadcastJoin join ->
                "BroadcastJoin " + join.joinType() + " image=" + join.imageId() + formatJoinOptions(join);
            case PlanNode.ImageRows rows ->
                (rows.matched() ? "MatchedRows" : "UnmatchedRows") + " image=" + rows.imageId()
                        + formatOption("build_filter", rows.buildFilter()) + " outputs=" + rows.buildOutputs();
            case PlanNode.PartitionedJoin partitioned ->
                "PartitionedJoin " + partitioned.join().joinType()
                        + (partitioned.preservesBuild() ? " with unmatched build rows" : "") + " probe="
                        + partitioned.probeColumns() + " build=" + partitioned.buildColumns()
                        + formatJoinOptions(partitioned.join());
            case PlanNode.CompressStrings _ -> "CompressStrings";
            case PlanNode.BuildImage _ -> "BuildImage";
            case PlanNode.LookupJoin join ->
                "LookupJoin " + join.joinType() + " " + join.tableName() + format(join.lookupColumns(), Column::name)
                        + " key=" + join.probeKey() + formatOption("residual", join.residual()) + " outputs="
                        + join.probeOutputs() + join.lookupOutputs() + (join.hasLocalKeys() ? " local keys" : "");
            case PlanNode.Aggregate aggregate ->
                "Aggregate " + (aggregate.partial() ? "partial " : "") + "keys=" + aggregate.keys() + " "
                        + format(aggregate.calls(), PlanPrinter::formatCall);
            case PlanNode.Sort sort -> "Sort " + formatOrder(sort.order()) + formatLimit(sort.limit());
            case PlanNode.Window window ->
                "Window partition=" + window.partitionKeys() + " order=" + formatOrder(window.order()) + " outputs="
                        + window.outputs() + format(window.calls(), PlanPrinter::formatWindowCall);
            case PlanNode.RankFilter filter ->
                "RankFilter partition=" + filter.partitionKeys() + " order=" + formatOrder(filter.order())
                        + formatLimit(filter.limit());
            case PlanNode.Limit limit -> "Limit offset=" + limit.offset() + formatLimit(limit.limit());
            case PlanNode.Sample sample -> "Sample stride=" + sample.stride() + " outputs=" + sample.outputs();
            case PlanNode.ExternalScan scan ->
                "ExternalScan " + format(scan.columns(), Column::name) + " slices="
                        + scan.slices().size();
            case PlanNode.FileScan scan ->
                "FileScan " + format(scan.columns(), Column::name) + " files="
                        + scan.fileIds().size();
            case PlanNode.GroupSort sort -> "GroupSort column=" + sort.groupColumn();
            case PlanNode.AssignBucket bucket ->
                "AssignBucket keys=" + bucket.keys() + " buckets=" + bucket.bucketCount();
            case PlanNode.AssignRange range ->
                "AssignRange " + formatOrder(range.order()) + " bounds="
                        + range.bounds().count();
            case PlanNode.Export export -> "Export " + format(export.spec().columns(), Column::name);
            case PlanNode.TableWrite write ->
                "TableWrite " + format(write.spec().columns(), Column::name);
        };
    }

    private static String formatCall(AggregateCall call) {
        return call.function() == AggregateCall.Function.COUNT_ROWS
                ? "count(*)"
                : call.function().name().toLowerCase(Locale.ROOT) + "(#" + call.argumentIndex() + ")";
    }

    private static String formatWindowCall(WindowCall call) {
        ColumnReference argument = call.argument();
        return call.function().name().toLowerCase(Locale.ROOT)
                + (argument == null ? "()" : "(#" + argument.index() + ")");
    }

    private static String formatLimit(long limit) {
        return limit == Long.MAX_VALUE ? "" : " limit=" + limit;
    }

    private static String formatOrder(List<SortKey> order) {
        return format(
                order,
                key -> "#" + key.columnIndex() + (key.descending() ? " DESC" : "")
                        + (key.nullsFirst() == key.descending()
                                ? ""
                                : key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST"));
    }

    private static String formatJoinOptions(PlanNode.BroadcastJoin join) {
        return " keys=" + join.probeKeys()
                + formatOption("build_filter", join.buildFilter()) + formatOption("residual", join.residual())
                + " outputs=" + join.probeOutputs() + join.buildOutputs();
    }

    private static String formatOption(String name, @Nullable Expression expression) {
        return expression == null ? "" : " " + name + "=" + format(expression, index -> "#" + index);
    }

    private static String formatAll(List<Expression> expressions) {
        return format(expressions, expression -> format(expression, index -> "#" + index));
    }

    private static <T> String format(List<T> elements, Function<T, String> formatter) {
        return elements.stream().map(formatter).collect(Collectors.joining(", ", "[", "]"));
    }

    private static String format(Expression expression, IntFunction<String> columnNames) {
        int literalLength = expression instanceof Literal literal
                ? String.valueOf(literal.text()).length()
                : 0;
        PlanningBudget.chargeBytes(HEAP_BYTES_PER_CHARACTER * (TYPICAL_TERM_LENGTH + literalLength));
        return switch (expression) {
            case Expression.Untyped untyped -> String.valueOf(untyped.text());
            case ColumnReference column -> columnNames.apply(column.index());
            case Expression.Lambda lambda -> format(lambda.steps(), step -> format(step, index -> "$" + index));
            case Literal literal ->
                switch (literal.getValue()) {
                    case null -> "NULL";
                    case Interval interval -> "'" + interval + "'";
                    case Number _, Boolean _ -> String.valueOf(literal.text());
                    default -> "'" + literal.text() + "'";
                };
            case Call call -> {
                String operator = INFIX_OPERATORS.get(call.function());
                yield call.arguments().stream()
                        .map(argument -> format(argument, columnNames))
                        .collect(Collectors.joining(
                                operator == null ? ", " : " " + operator + " ",
                                operator == null ? call.function().name().toLowerCase(Locale.ROOT) + "(" : "(",
                                call.function() == ScalarFunction.CAST ? " AS " + call.type() + ")" : ")"));
            }
        };
    }
}
