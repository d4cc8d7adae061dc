package dev.zaffre.table.coverage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.AggregateCall;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.TableSchema;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the content of some columns of a table, whatever the order and the files of its rows: the row count, and two sums of
 * 53-bit row hashes.
 */
public final class DimensionFingerprint {
    private static final int HASH_COUNT = 2;
    private static final Type SUM_TYPE = Type.decimal(Type.MAX_PRECISION, 0);
    private static final Literal HASH_SCALE = Literal.of(Type.DOUBLE, Math.scalb(1.0, Double.PRECISION));

    private DimensionFingerprint() {}

    /** Returns a plan with one row of sums for each task. */
    public static QueryPlan planSums(TableSchema table, List<Column> columns) {
        List<Integer> indexes = IntStream.range(0, columns.size()).boxed().toList();
        PlanNode scan = new PlanNode.Scan(table.name(), table.version(), columns, null, indexes);
        List<Expression> values = Lists.transform(
                indexes, index -> createHashedValue(index, columns.get(index).type()));
        List<Expression> hashes = new ArrayList<>();
        List<AggregateCall> calls = new ArrayList<>();
        calls.add(new AggregateCall(AggregateCall.Function.COUNT_ROWS, 0, Type.BIGINT));
        for (int seed = 0; seed < HASH_COUNT; seed++) {
            List<Expression> arguments = new ArrayList<>(values);
            arguments.addFirst(Literal.of(Type.BIGINT, seed + 1));
            Expression hash = new Call(ScalarFunction.UNIFORM_HASH, List.copyOf(arguments), Type.DOUBLE);
            Expression scaled = new Call(ScalarFunction.MULTIPLY, List.of(hash, HASH_SCALE), Type.DOUBLE);
            hashes.add(new Call(ScalarFunction.CAST, List.of(scaled), Type.BIGINT));
            calls.add(new AggregateCall(AggregateCall.Function.SUM_OR_ZERO, seed, SUM_TYPE));
        }
        PlanNode sums = new PlanNode.Aggregate(
                new PlanNode.Project(scan, null, List.copyOf(hashes)),
                List.of(),
                List.copyOf(calls),
                /* partial= */ true);
        Output output = new Output.Gather(null);
        PlanNode root = new PlanNode.RemoteSource(List.of(0), sums.getOutputTypes());
        List<Fragment> fragments = List.of(
                new Fragment(0, sums, Fragment.Placement.SOURCE, output, table.rowCount(), null),
                new Fragment(1, root, Fragment.Placement.ROOT, output, 1, null));
        return new QueryPlan(List.of(), List.of(), fragments, false, 1, 0);
    }

    /** Returns the fingerprint for the result of {@link #planSums}. */
    public static String formatSums(List<List<@Nullable Object>> rows) {
        return IntStream.rangeClosed(0, HASH_COUNT)
                .mapToObj(column -> rows.stream()
                        .map(row ->
                                new BigDecimal(requireNonNull(row.get(column)).toString()))
                        .reduce(BigDecimal.ZERO, BigDecimal::add)
                        .toPlainString())
                .collect(Collectors.joining(" "));
    }

    /** Values that are equal but distinguishable, such as 0 and -0, have equal hashes, so their text is hashed. */
    private static Expression createHashedValue(int index, Type type) {
        Expression value = new ColumnReference(index, type);
        return switch (type.kind()) {
            case REAL, DOUBLE, NUMERIC, INTERVAL -> new Call(ScalarFunction.CAST, List.of(value), Type.VARCHAR);
            default -> value;
        };
    }
}
