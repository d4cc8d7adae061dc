package dev.zaffre.table.metadata;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.exchange.BucketPartitioner;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.ScalarFunction;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The hash buckets that can have a row of a scan whose filter lists the values of every hash column. */
record BucketFilter(TableProperties properties, BitSet buckets) {
    /** More keys than this leave few buckets out. */
    private static final int MAX_KEY_COUNT = 8_192;

    private static final MemoryPool POOL = new MemoryPool("the keys of bucket filters", Long.MAX_VALUE);

    /** Returns nothing if the filter of {@code scan} excludes no bucket of {@code table}. */
    static @Nullable BucketFilter create(Manifest table, PlanNode.Scan scan) {
        TableProperties.Distribution hash = scan.filter() == null ? null : table.findHashDistribution();
        if (hash == null) {
            return null;
        }
        List<List<Literal>> values = Streams.zip(hash.columns().stream(), hash.hashedTypes().stream(), Column::new)
                .map(column -> listEqualValues(scan, column))
                .toList();
        double keyCount = values.stream().mapToDouble(List::size).reduce(1, (a, b) -> a * b);
        if (keyCount == 0 || keyCount > MAX_KEY_COUNT) {
            return null;
        }
        int[] buckets = new int[(int) keyCount];
        try (MemoryContext memory = POOL.createContext()) {
            BatchBuilder keys = new BatchBuilder(hash.hashedTypes(), memory);
            Lists.cartesianProduct(values)
                    .forEach(key -> keys.appendJavaRow(
                            key.stream().map(Literal::getValue).toList()));
            new BucketPartitioner(IntStream.range(0, values.size()).boxed().toList(), hash.bucketCount())
                    .assignPartitions(keys.build(Batch.NO_SOURCE), buckets);
        }
        return new BucketFilter(
                table.properties(), IntStream.of(buckets).collect(BitSet::new, BitSet::set, BitSet::or));
    }

    /** Returns false if a file with {@code distribution} has only rows of another bucket. */
    boolean mayMatch(FileDistribution distribution) {
        int bucket = properties.getBucket(distribution);
        return bucket == FileDistribution.NO_BUCKET || buckets.get(bucket);
    }

    /** Returns the values of a conjunct that equates {@code column} with literals of its type; empty if there is none. */
    private static List<Literal> listEqualValues(PlanNode.Scan scan, Column column) {
        Type type = column.type();
        // Equal values of these types can have different stored forms.
        if (type.getLayout() == Layout.DOUBLE || type.equals(Type.NUMERIC) || type.equals(Type.INTERVAL)) {
            return List.of();
        }
        Expression reference = new ColumnReference(scan.columns().indexOf(column), type);
        for (Expression conjunct : Expressions.splitConjuncts(scan.filter())) {
            if (conjunct instanceof Call call
                    && (call.function() == ScalarFunction.EQUAL || call.function() == ScalarFunction.IN)
                    && call.arguments().getFirst().equals(reference)) {
                List<Expression> values =
                        call.arguments().subList(1, call.arguments().size());
                if (values.stream()
                        .allMatch(value ->
                                value instanceof Literal && value.type().equals(type))) {
                    return Lists.transform(values, Literal.class::cast);
                }
            }
        }
        return List.of();
    }
}
