package dev.zaffre.join.partition;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.FragmentContext;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.execution.SourceOperator;
import dev.zaffre.execution.expression.ProjectOperatorFactory;
import dev.zaffre.join.ImageRowsOperatorFactory;
import dev.zaffre.join.JoinDefinition;
import dev.zaffre.join.JoinOperatorFactory;
import dev.zaffre.join.image.KeyIndex;
import dev.zaffre.join.image.StagedTable;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Joins the rows of one partition: it stages both sides, builds an image, and replays the probe rows through a broadcast join. */
final class StagedJoin implements AutoCloseable {
    private static final long MIN_FLUSH_SIZE = 256 << 10;
    private static final long MAX_SMALL_IMAGE_SIZE = 4 << 20;

    private final PlanNode.PartitionedJoin node;
    private final FragmentContext fragment;
    private final MemoryContext memory;
    private final StagedTable probeRows;
    private final StagedTable buildRows;
    private final PartitionImage image;
    private final OperatorFactory probeSource;
    private final List<ScratchVector> flatColumns;

    /** The operators of each remaining pass over the probe rows. */
    private final Iterator<List<OperatorFactory>> passes;

    private @Nullable NestedPipeline pass;
    private boolean isFlushed;

    /** {@code isSplit} makes the output flat, because the dictionaries of all partitions would have to outlive the operator. */
    StagedJoin(PlanNode.PartitionedJoin node, boolean isSplit, OperatorContext context) {
        this.node = node;
        fragment = context.getFragment();
        memory = context.getMemory().createChild();
        probeRows = new StagedTable(JoinSide.PROBE.listTypes(node), isSplit, memory, fragment.spillAccount());
        buildRows = new StagedTable(JoinSide.BUILD.listTypes(node), isSplit, memory, fragment.spillAccount());
        MemoryContext dictionaryMemory = isSplit ? memory : fragment.memory();
        flatColumns = isSplit ? ScratchVector.createAll(node.getOutputTypes(), memory) : List.of();
        image = new PartitionImage(memory, dictionaryMemory, fragment.spillAccount());
        probeSource = source -> probeRows.createSource(source.getMemory(), dictionaryMemory);
        List<OperatorFactory> matches = List.of(
                probeSource, new JoinOperatorFactory(defineJoin(node.join().joinType()), image, null, null));
        passes = (node.preservesBuild() ? List.of(matches, listUnmatchedRowSteps()) : List.of(matches)).iterator();
    }

    StagedTable getTable(JoinSide side) {
        return side == JoinSide.BUILD ? buildRows : probeRows;
    }

    /** Returns the rows of {@code side}, for use after {@link #seal} instead of {@link #buildImage}. */
    SourceOperator createSource(JoinSide side) {
        return getTable(side).createSource(memory, null);
    }

    void addRows(JoinSide side, Batch rows) {
        if (rows.rowCount() > KeyIndex.MAX_ROW_COUNT - getTable(side).getRowCount()) {
            throw new ZaffreException(
                    ErrorCode.MEMORY_LIMIT_EXCEEDED,
                    "One key of a partitioned join has more than " + KeyIndex.MAX_ROW_COUNT + " rows");
        }
        getTable(side).append(rows);
    }

    boolean needsFlush() {
        long bufferedSize = probeRows.getBufferedSize() + buildRows.getBufferedSize();
        // A full buffer doubles.
        return bufferedSize >= MIN_FLUSH_SIZE && !memory.canGrow(2 * bufferedSize);
    }

    /** Moves the buffered rows to disk. It blocks. */
    void flush() {
        isFlushed = true;
        probeRows.flush();
        buildRows.flush();
    }

    /** Ends the input. It blocks. */
    void seal() throws IOException {
        probeRows.seal();
        buildRows.seal();
    }

    /** Returns whether {@link #buildImage} needs no file, and less than a time slice. */
    boolean isSmall() {
        long imageSize = buildRows.estimateImageSize();
        return !isFlushed && imageSize <= MAX_SMALL_IMAGE_SIZE && memory.canGrow(4 * imageSize + MIN_FLUSH_SIZE);
    }

    /** Ends the input, and prepares {@link #pollOutput}. It blocks, unless the join {@link #isSmall}. */
    void buildImage() {
        try (buildRows) {
            seal();
            image.buildSections(buildRows, defineJoin(node.join().joinType()), node.preservesBuild());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Does one unit of work, and returns its output, which is valid until the next call. */
    @Nullable
    Batch pollOutput() {
        if (pass == null) {
            pass = new NestedPipeline();
            pass.addOperators(passes.next(), fragment);
        }
        Batch output = pass.pollOutput();
        if (pass.isFinished()) {
            pass.close();
            pass = null;
        }
        return output == null || flatColumns.isEmpty() ? output : flattenStrings(output);
    }

    private Batch flattenStrings(Batch batch) {
        return new Batch(
                batch.rowCount(),
                IntStream.range(0, flatColumns.size())
                        .mapToObj(index -> flatColumns.get(index).flatten(batch.getColumn(index), batch.rowCount()))
                        .toList());
    }

    boolean isFinished() {
        return pass == null && !passes.hasNext();
    }

    @Override
    public void close() {
        try (memory;
                image;
                probeRows;
                buildRows) {
            if (pass != null) {
                pass.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private List<OperatorFactory> listUnmatchedRowSteps() {
        PlanNode.BroadcastJoin join = node.join();
        JoinDefinition marking = defineJoin(JoinType.MATCHED_ROWS);
        PlanNode.ImageRows unmatched = new PlanNode.ImageRows(
                marking.node(), false, join.imageId(), join.imageTypes(), null, join.buildOutputs());
        List<Type> types = join.getOutputTypes();
        int probeOutputCount = join.probeOutputs().size();
        List<Expression> outputs = IntStream.range(0, types.size())
                .<Expression>mapToObj(index -> index < probeOutputCount
                        ? new Literal(types.get(index), null)
                        : new ColumnReference(index - probeOutputCount, types.get(index)))
                .toList();
        return List.of(
                probeSource,
                new JoinOperatorFactory(marking, image, null, null),
                new ImageRowsOperatorFactory(unmatched, image),
                new ProjectOperatorFactory(new PlanNode.Project(unmatched, null, outputs)));
    }

    private JoinDefinition defineJoin(JoinType joinType) {
        PlanNode.BroadcastJoin join = node.join();
        return new JoinDefinition(
                new PlanNode.BroadcastJoin(
                        join.input(),
                        joinType,
                        join.imageId(),
                        join.imageTypes(),
                        join.probeKeys(),
                        null,
                        join.residual(),
                        join.probeOutputs(),
                        join.buildOutputs()),
                IntStream.range(0, join.probeKeys().size()).boxed().toList());
    }
}
