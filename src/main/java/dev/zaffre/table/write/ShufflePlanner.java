package dev.zaffre.table.write;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.AggregateCall;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.Fragment.Placement;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.RangeBounds;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.plan.SortKey;
import dev.zaffre.plan.WriteSpec;
import dev.zaffre.table.metadata.TableProperties;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Plans the steps of one {@link ShuffleBatch}, for the {@code readers} of one attempt. */
record ShufflePlanner(WriteSteps steps, List<Reader> readers) {
    /** More partitions in one batch indicate a partitioning by the wrong column. */
    static final int MAX_PARTITION_COUNT = 100_000;
    /** The size of a range is then within about a tenth of the target. */
    private static final int SAMPLES_PER_FILE = 128;

    /** The {@code slices} that one task reads on a worker. Every attempt gives a slice the same {@code inputGroupIndex}. */
    record Reader(String workerId, int inputGroupIndex, List<InputSlice> slices) {}

    /** Returns a plan of the sorted partition values with their row counts. It ends one row after {@link #MAX_PARTITION_COUNT}. */
    QueryPlan planPartitionCounts() {
        FragmentList fragments = new FragmentList();
        addReaders(
                fragments,
                FragmentList.GATHER,
                reader -> new PlanNode.Limit(
                        countRows(readValues(reader, List.of(getPartitionValue())), AggregateCall.Function.COUNT_ROWS),
                        0,
                        MAX_PARTITION_COUNT + 1));
        return fragments.createPlan(new PlanNode.Sort(
                countRows(fragments.readFragments(), AggregateCall.Function.SUM_OR_ZERO),
                SortKey.listAscending(List.of(0)),
                MAX_PARTITION_COUNT + 1));
    }

    /** Returns a plan whose result is a sorted random sample of the layout keys. It reads only their columns. */
    QueryPlan planSample(LayoutRanges layout) {
        List<Integer> keyColumns = listKeyColumns(0);
        RangeBounds groupBounds = RangeBounds.compress(layout.listGroupBounds());
        double rate = (double) SAMPLES_PER_FILE / steps.target().properties().fileRowCount();
        FragmentList fragments = new FragmentList();
        addReaders(fragments, FragmentList.GATHER, reader -> {
            // A fixed stride could be a multiple of the period of a column.
            PlanNode rows = new PlanNode.RandomColumn(readValues(reader, listKeyValues(reader.inputGroupIndex())));
            int valueCount = rows.getOutputTypes().size() - 1;
            Expression isSampled = compareColumn(ScalarFunction.LESS_THAN, valueCount, Literal.of(Type.DOUBLE, rate));
            return selectColumns(
                    completeKey(selectColumns(rows, isSampled, listIndexes(0, valueCount)), 0, groupBounds),
                    null,
                    keyColumns);
        });
        List<SortKey> order = SortKey.listAscending(listIndexes(0, keyColumns.size()));
        return fragments.createPlan(new PlanNode.Sort(fragments.readFragments(), order, Long.MAX_VALUE));
    }

    /**
     * Returns the plan that writes the rows of {@code ranges} from {@code start} to {@code end}. The range index of a file is
     * relative to {@link #getFirstBoundIndex}.
     */
    QueryPlan planWrite(LayoutRanges layout, List<LayoutRanges.Range> ranges, int start, int end) {
        int storedCount = steps.rows().storedColumns().size();
        List<Integer> keyColumns = listKeyColumns(storedCount);
        int rangeIndexColumn = Collections.max(keyColumns) + 1;
        List<Integer> shuffledColumns = new ArrayList<>(listIndexes(0, storedCount));
        shuffledColumns.add(rangeIndexColumn);
        int partitionColumn = WriteSpec.NO_COLUMN;
        if (layout.spansPartitions() && getPartitionValue() instanceof ColumnReference stored) {
            partitionColumn = stored.index();
        } else if (layout.spansPartitions()) {
            partitionColumn = shuffledColumns.size();
            shuffledColumns.add(storedCount);
        }
        // The last range has no bound, so that every row belongs to exactly one unit.
        List<List<Literal>> bounds =
                ranges.subList(getFirstBoundIndex(start), Math.min(end, ranges.size() - 1)).stream()
                        .map(LayoutRanges.Range::upperBound)
                        .toList();
        RangeBounds groupBounds = RangeBounds.compress(layout.listGroupBounds());
        RangeBounds compressedBounds = RangeBounds.compress(bounds);
        List<Expression> conditions = new ArrayList<>();
        if (start > 0) {
            conditions.add(compareColumn(ScalarFunction.GREATER_THAN, rangeIndexColumn, Literal.of(Type.BIGINT, 0)));
        }
        if (end < ranges.size()) {
            conditions.add(
                    compareColumn(ScalarFunction.LESS_THAN, rangeIndexColumn, Literal.of(Type.BIGINT, bounds.size())));
        }
        FragmentList fragments = new FragmentList();
        addReaders(fragments, new Output.Modulo(storedCount, 1), reader -> {
            PlanNode rows = steps.rows()
                    .createStep(
                            InputSlice.createScan(reader.slices(), steps.rows().readColumns()),
                            listKeyValues(reader.inputGroupIndex()));
            return selectColumns(
                    new PlanNode.AssignRange(
                            completeKey(rows, storedCount, groupBounds),
                            SortKey.listAscending(keyColumns),
                            compressedBounds),
                    Expressions.combineConjuncts(conditions),
                    shuffledColumns);
        });
        fragments.addFragment(
                steps.writeRows(fragments.readFragments(), new WriteSpec.FileKeys(storedCount, partitionColumn)),
                Placement.PARTITIONED,
                FragmentList.GATHER,
                Math.max(
                        1,
                        ranges.subList(start, end).stream()
                                .mapToLong(LayoutRanges.Range::rowCount)
                                .sum()),
                null);
        return fragments.createPlan(fragments.readFragments());
    }

    /** A unit also needs the upper bound of the range that precedes its first one, {@code start}. */
    static int getFirstBoundIndex(int start) {
        return Math.max(0, start - 1);
    }

    List<Type> listKeyTypes() {
        List<Expression> values = listKeyValues(0);
        return listKeyColumns(0).stream()
                .map(column -> column < values.size() ? values.get(column).type() : Type.BIGINT)
                .toList();
    }

    /** Returns a constant for a table without a partitioning. */
    Expression getPartitionValue() {
        TableProperties.Partitioning partitioning = steps.target().properties().partitioning();
        if (partitioning == null) {
            return Literal.of(Type.BIGINT, 0);
        }
        Expression value = getColumnValue(partitioning.column());
        // A column of NULLs may have got another type from an append.
        return partitioning.truncationUnit() == null || !LayoutProperties.isTruncatable(value.type())
                ? value
                : new Call(
                        ScalarFunction.DATE_TRUNC,
                        List.of(Literal.of(Type.VARCHAR, partitioning.truncationUnit()), value),
                        value.type());
    }

    /** Returns the partition value, the distribution's columns and {@code inputGroupIndex}. */
    private List<Expression> listKeyValues(int inputGroupIndex) {
        List<Expression> values = new ArrayList<>(List.of(getPartitionValue()));
        TableProperties.Distribution distribution = steps.target().properties().distribution();
        if (distribution != null) {
            distribution.columns().forEach(name -> values.add(getColumnValue(name)));
        }
        values.add(Literal.of(Type.BIGINT, inputGroupIndex));
        return values;
    }

    /** Adds the group index, and any bucket, to {@code input}, which ends with {@link #listKeyValues} from {@code firstColumn} on. */
    private PlanNode completeKey(PlanNode input, int firstColumn, RangeBounds groupBounds) {
        PlanNode grouped = new PlanNode.AssignRange(input, SortKey.listAscending(List.of(firstColumn)), groupBounds);
        int bucketCount = steps.target().properties().getBucketCount();
        return bucketCount == 0
                ? grouped
                : new PlanNode.AssignBucket(
                        grouped,
                        listIndexes(firstColumn + 1, input.getOutputTypes().size() - 1),
                        bucketCount);
    }

    /** Returns the columns of the layout key in the output of {@link #completeKey}. */
    private List<Integer> listKeyColumns(int firstColumn) {
        int groupColumn = firstColumn + listKeyValues(0).size();
        List<Integer> columns = new ArrayList<>(List.of(groupColumn));
        columns.addAll(
                steps.target().properties().getBucketCount() > 0
                        ? List.of(groupColumn + 1)
                        : listIndexes(firstColumn + 1, groupColumn - 1));
        columns.add(groupColumn - 1);
        return columns;
    }

    private void addReaders(FragmentList fragments, Output output, Function<Reader, PlanNode> createChain) {
        readers.forEach(reader -> fragments.addFragment(
                createChain.apply(reader),
                Placement.SINGLE,
                output,
                InputSlice.sumRowCounts(reader.slices()),
                reader.workerId()));
    }

    /** Returns the chain that emits {@code values}, and reads no other column. */
    private PlanNode readValues(Reader reader, List<Expression> values) {
        List<Integer> indexes = values.stream()
                .flatMap(value -> Expressions.findColumns(value).stream().boxed())
                .distinct()
                .toList();
        PlanNode scan = InputSlice.createScan(
                reader.slices(),
                indexes.stream().map(steps.rows().storedColumns()::get).toList());
        return new PlanNode.Project(
                scan,
                null,
                values.stream()
                        .map(value -> Expressions.remapColumns(value, indexes::indexOf))
                        .toList());
    }

    /** Appended files may lack the column. */
    private Expression getColumnValue(String name) {
        return steps.rows().findColumn(name).orElse(new Literal(Type.BIGINT, null));
    }

    /** Groups {@code input} by its first column, and applies {@code function} to its last. */
    private static PlanNode countRows(PlanNode input, AggregateCall.Function function) {
        AggregateCall call = new AggregateCall(function, input.getOutputTypes().size() - 1, Type.BIGINT);
        return new PlanNode.Aggregate(input, List.of(0), List.of(call), /* partial= */ false);
    }

    private static PlanNode selectColumns(PlanNode input, @Nullable Expression filter, List<Integer> columns) {
        List<Type> types = input.getOutputTypes();
        return new PlanNode.Project(
                input,
                filter,
                columns.stream()
                        .<Expression>map(column -> new ColumnReference(column, types.get(column)))
                        .toList());
    }

    private static Expression compareColumn(ScalarFunction comparison, int column, Literal value) {
        return new Call(comparison, List.of(new ColumnReference(column, value.type()), value), Type.BOOLEAN);
    }

    private static List<Integer> listIndexes(int start, int end) {
        return IntStream.range(start, end).boxed().toList();
    }
}
