package dev.zaffre.worker;

import com.google.common.collect.Lists;
import dev.zaffre.broadcast.ImageDescriptor;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.execution.ColumnMapper;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.join.JoinDefinition;
import dev.zaffre.join.JoinIndex;
import dev.zaffre.join.filter.RuntimeFilter;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.PlanNode.BroadcastJoin;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.storage.scan.DerivedColumn;
import dev.zaffre.storage.scan.FingerprintMapper;
import dev.zaffre.storage.scan.ScanFactory;
import dev.zaffre.storage.scan.ScanKeyFilter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;

/**
 * Turns the many-to-one joins that follow a scan into columns and conditions of that scan. The worker then stores
 * the matching image row of each fact row and the narrow dimension columns beside the table's, so a repeated join reads
 * them sequentially, and a dimension filter is one more comparison on packed values.
 */
final class JoinedScan {
    /** A scan does not bound its batches by the size of image values, so this many rows must fit. */
    private static final int REQUIRED_BATCH_SIZE = 4096;

    private final PlanNode.Scan storedScan;
    private final List<Column> columns;
    private final List<Expression> conjuncts;
    /** The derived column of the fingerprints of each stored column that has one. */
    private final Map<Integer, Integer> fingerprintIndexes = new HashMap<>();

    private final List<DerivedColumn> derivedColumns = new ArrayList<>();
    private final List<ScanKeyFilter> keyFilters = new ArrayList<>();
    private List<Integer> outputs;

    JoinedScan(PlanNode.Scan scan) {
        storedScan = scan;
        columns = new ArrayList<>(scan.columns());
        conjuncts = new ArrayList<>(Expressions.splitConjuncts(scan.filter()));
        outputs = scan.outputs();
    }

    boolean canAbsorb(BroadcastJoin join, ImageDescriptor image) {
        JoinDefinition definition = new JoinDefinition(join, image.keys());
        if (!image.hasSharedUniqueKey()
                || !image.allowsBatchSize(REQUIRED_BATCH_SIZE, definition.findImageColumns())
                || join.probeKeys().stream().map(outputs::get).anyMatch(this::isJoinedString)) {
            return false;
        }
        boolean hasCondition = join.buildFilter() != null || join.residual() != null;
        // A worker does not load the image's key column to emit it; it emits the probe key instead.
        int keyIndex = image.keys().getFirst();
        boolean emitsKey =
                definition.isEqualToProbeKey(keyIndex) && join.buildOutputs().contains(keyIndex);
        Type probeKeyType = join.input().getOutputTypes().get(join.probeKeys().getFirst());
        return switch (join.joinType()) {
            case INNER -> !emitsKey || probeKeyType.equals(join.imageTypes().get(keyIndex));
            case SEMI -> true;
            case LEFT -> !hasCondition && !emitsKey;
            case ANTI -> !hasCondition;
            default -> false;
        };
    }

    /**
     * Returns the conjuncts of the build filter from the first on that reads flat strings, which are not stored for each fact
     * row, or that would decode several columns. The {@link JoinIndex} tests them, at most about once for each image row.
     */
    static List<Expression> findImageConjuncts(BroadcastJoin join, ImageDescriptor image) {
        return Expressions.splitConjuncts(join.buildFilter()).stream()
                .dropWhile(conjunct -> !readsFlatStrings(conjunct, join, image) && !decodesSeveralColumns(conjunct))
                .filter(conjunct ->
                        readsFlatStrings(conjunct, join, image) || !Expressions.comparesColumnWithLiteral(conjunct))
                .toList();
    }

    private static boolean decodesSeveralColumns(Expression conjunct) {
        return Expressions.findColumns(conjunct).cardinality() > 1 && ScanFactory.needsDecodedRows(conjunct);
    }

    private static boolean readsFlatStrings(Expression conjunct, BroadcastJoin join, ImageDescriptor image) {
        return Expressions.findColumns(conjunct).stream()
                .anyMatch(column ->
                        join.imageTypes().get(column).getLayout() == Layout.STRING && image.isWideColumn(column));
    }

    /** Makes the scan emit what {@code join} would emit for the scan's rows. */
    void absorb(BroadcastJoin join, ImageDescriptor image, JoinIndex index) {
        JoinDefinition definition = new JoinDefinition(join, image.keys());
        List<Integer> keyColumns = join.probeKeys().stream().map(outputs::get).toList();
        int rowColumn = addColumn(Type.INTEGER, keyColumns, index::createRowMapper);
        boolean outer = join.joinType() == JoinType.LEFT;
        Map<Integer, Integer> valueColumns = new HashMap<>();
        IntUnaryOperator toValueColumn = imageColumn -> valueColumns.computeIfAbsent(
                imageColumn,
                _ -> addColumn(
                        join.imageTypes().get(imageColumn),
                        List.of(rowColumn),
                        context -> index.createValueMapper(imageColumn, context)));
        if (!outer) {
            addConditions(join, findImageConjuncts(join, image), index, rowColumn, toValueColumn);
        }
        List<Integer> joinOutputs =
                new ArrayList<>(join.probeOutputs().stream().map(outputs::get).toList());
        if (outer || join.joinType() == JoinType.INNER) {
            for (int imageColumn : join.buildOutputs()) {
                joinOutputs.add(
                        definition.isEqualToProbeKey(imageColumn)
                                ? keyColumns.getFirst()
                                : toValueColumn.applyAsInt(imageColumn));
            }
        }
        outputs = joinOutputs;
    }

    /** Makes the scan emit what the runtime filter {@code step} would emit for the scan's rows. */
    void absorbFilter(BroadcastJoin step, RuntimeFilter filter) {
        keyFilters.add(
                new ScanKeyFilter(step.probeKeys().stream().map(outputs::get).toList(), filter::createProbe));
        outputs = step.probeOutputs().stream().map(outputs::get).toList();
    }

    /** Returns whether {@code join}, which follows the scan, compares columns to choose among the rows of a key in a stored table. */
    boolean canStoreMatches(BroadcastJoin join, ImageDescriptor image) {
        JoinDefinition definition = new JoinDefinition(join, image.keys());
        return image.index().id().shared()
                && !image.keys().isEmpty()
                && !image.hasSharedUniqueKey()
                && (join.joinType() == JoinType.INNER || join.joinType() == JoinType.LEFT)
                && !definition.listComparisons().isEmpty()
                && definition.listMatchedColumns().stream().map(outputs::get).noneMatch(this::isJoinedString);
    }

    /** Adds the match of each row in {@code join} as the last output, which that join reads in place of probing. */
    void addStoredMatches(BroadcastJoin join, ImageDescriptor image, JoinIndex index) {
        List<Integer> inputs = new JoinDefinition(join, image.keys())
                .listMatchedColumns().stream().map(outputs::get).toList();
        outputs = new ArrayList<>(outputs);
        outputs.add(addColumn(Type.INTEGER, inputs, index::createStoredMatchMapper));
    }

    /** Precedes each search for strings in a column that {@code isWide} by one for their fingerprints. Call it before any join. */
    void addFingerprintTests(Predicate<Column> isWide, MemoryContext memory) {
        List<Expression> tests = new ArrayList<>();
        for (Iterator<Expression> iterator = conjuncts.iterator(); iterator.hasNext(); ) {
            Expression conjunct = iterator.next();
            Expression test = convertToFingerprints(conjunct, isWide, memory);
            if (conjunct instanceof Call search && !test.equals(search)) {
                tests.add(test);
                // A scan would test an equality before any derived column.
                tests.add(
                        search.function() == ScalarFunction.OR
                                ? search
                                : new Call(ScalarFunction.IN, search.arguments(), Type.BOOLEAN));
                iterator.remove();
            }
        }
        conjuncts.addAll(0, tests);
    }

    /** Returns a condition that is true for at least the rows of {@code condition}, and is equal to it if that is no search. */
    private Expression convertToFingerprints(Expression condition, Predicate<Column> isWide, MemoryContext memory) {
        if (!(condition instanceof Call search)) {
            return condition;
        }
        List<Expression> arguments = search.arguments();
        if (search.function() == ScalarFunction.OR && arguments.stream().allMatch(JoinedScan::isSearch)) {
            List<Expression> tests = arguments.stream()
                    .map(argument -> convertToFingerprints(argument, isWide, memory))
                    .toList();
            return new Call(ScalarFunction.OR, tests, search.type());
        }
        if (!isSearch(search)
                || !(arguments.getFirst() instanceof ColumnReference column)
                || column.type().getLayout() != Layout.STRING
                || !isWide.test(columns.get(column.index()))) {
            return condition;
        }
        List<Literal> strings = Lists.transform(arguments.subList(1, arguments.size()), Literal.class::cast);
        List<Expression> operands = new ArrayList<>(new FingerprintMapper(memory).mapLiterals(strings, memory));
        int columnIndex = fingerprintIndexes.computeIfAbsent(
                column.index(),
                index ->
                        addColumn(Type.INTEGER, List.of(index), context -> new FingerprintMapper(context.getMemory())));
        operands.addFirst(new ColumnReference(columnIndex, Type.INTEGER));
        return new Call(search.function(), operands, Type.BOOLEAN);
    }

    /** Returns whether {@code condition} looks for constants in a column, and so cannot fail. */
    private static boolean isSearch(Expression condition) {
        return condition instanceof Call(ScalarFunction function, List<Expression> arguments, Type _)
                && (function == ScalarFunction.EQUAL || function == ScalarFunction.IN)
                && arguments.getFirst() instanceof ColumnReference
                && arguments.stream().skip(1).allMatch(Literal.class::isInstance);
    }

    PlanNode.Scan toScan() {
        return new PlanNode.Scan(
                storedScan.tableName(),
                storedScan.tableVersion(),
                columns,
                Expressions.combineConjuncts(conjuncts),
                outputs);
    }

    List<ScanKeyFilter> getKeyFilters() {
        return keyFilters;
    }

    List<DerivedColumn> getDerivedColumns() {
        return derivedColumns;
    }

    /** The first condition rejects the rows without a match, so that no other sees them. */
    private void addConditions(
            BroadcastJoin join,
            List<Expression> imageConjuncts,
            JoinIndex index,
            int rowColumn,
            IntUnaryOperator toValueColumn) {
        List<Expression> columnConjuncts = new ArrayList<>(Expressions.splitConjuncts(join.buildFilter()));
        columnConjuncts.removeAll(imageConjuncts);
        if (columnConjuncts.isEmpty() || !Expressions.comparesColumnWithLiteral(columnConjuncts.getFirst())) {
            int matchColumn = addColumn(Type.BOOLEAN, List.of(rowColumn), index::createMatchMapper);
            conjuncts.add(new Call(
                    join.joinType() == JoinType.ANTI ? ScalarFunction.IS_NULL : ScalarFunction.IS_NOT_NULL,
                    List.of(new ColumnReference(matchColumn, Type.BOOLEAN)),
                    Type.BOOLEAN));
        }
        columnConjuncts.forEach(conjunct -> conjuncts.add(Expressions.remapColumns(conjunct, toValueColumn)));
        if (!imageConjuncts.isEmpty()) {
            conjuncts.add(new ColumnReference(
                    addColumn(Type.BOOLEAN, List.of(rowColumn), index::createFilterMapper), Type.BOOLEAN));
        }
        int probeCount = outputs.size();
        for (Expression conjunct : Expressions.splitConjuncts(join.residual())) {
            conjuncts.add(Expressions.remapColumns(
                    conjunct,
                    column ->
                            column < probeCount ? outputs.get(column) : toValueColumn.applyAsInt(column - probeCount)));
        }
    }

    /** Such strings may be flat, and nothing that is computed from those is stored. */
    private boolean isJoinedString(int columnIndex) {
        return columnIndex >= storedScan.columns().size()
                && columns.get(columnIndex).type().getLayout() == Layout.STRING;
    }

    private int addColumn(
            Type type, List<Integer> inputIndexes, Function<OperatorContext, ColumnMapper> mapperFactory) {
        columns.add(new Column("", type));
        derivedColumns.add(new DerivedColumn(inputIndexes, mapperFactory));
        return columns.size() - 1;
    }
}
