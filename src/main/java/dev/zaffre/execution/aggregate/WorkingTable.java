package dev.zaffre.execution.aggregate;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.execution.rows.RowCursor;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.AggregateCall;
import dev.zaffre.plan.PlanNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one task's recursion. Its operators for {@link PlanNode.RecursionStart} and {@link PlanNode.RecursionEnd} both add their
 * input, and both emit every row. The pipeline drains later operators first, so the start takes more input, or finishes, only
 * when the steps between them have no more rows.
 */
public final class WorkingTable {
    /** A step of a recursion, which has no operator before {@link #linkSteps}. */
    public record Step(PlanNode node) implements OperatorFactory {
        @Override
        public Operator createOperator(OperatorContext context) {
            throw new IllegalStateException("The step has no working table: " + node);
        }
    }

    /** A batch that a reader returns is valid until its next call. */
    private interface Rows {
        /** See {@link AggregateTable#tryAdd}. */
        boolean tryAdd(Batch batch);

        Supplier<@Nullable Batch> createReader();
    }

    private final PlanNode.RecursionStart node;
    private @Nullable Rows rows;
    private @Nullable Supplier<@Nullable Batch> startReader;

    private WorkingTable(PlanNode.RecursionStart node) {
        this.node = node;
    }

    /** Replaces each pair of {@link Step}s among the {@code factories} of one task by the factories of a new working table. */
    public static void linkSteps(List<OperatorFactory> factories) {
        WorkingTable table = null;
        for (int index = 0; index < factories.size(); index++) {
            if (factories.get(index) instanceof Step(PlanNode.RecursionStart start)) {
                table = new WorkingTable(start);
                factories.set(index, table::createStart);
            } else if (factories.get(index) instanceof Step) {
                factories.set(index, requireNonNull(table)::createEnd);
            }
        }
    }

    private Operator createStart(OperatorContext context) {
        return new RecursionOperator(() -> requireNonNull(startReader).get());
    }

    /** The end owns the memory, because it is closed after the start. */
    private Operator createEnd(OperatorContext context) {
        List<Type> types = node.getOutputTypes();
        rows = node.distinct()
                ? new DistinctRows(types, types.size() - node.payloadColumnCount(), context)
                : new QueuedRows(types, context.getMemory());
        startReader = rows.createReader();
        return new RecursionOperator(rows.createReader());
    }

    private final class RecursionOperator implements Operator {
        private final Supplier<@Nullable Batch> reader;
        private @Nullable Batch input;
        private boolean isInputFinished;

        RecursionOperator(Supplier<@Nullable Batch> reader) {
            this.reader = reader;
        }

        @Override
        public boolean needsInput() {
            return input == null && !isInputFinished;
        }

        @Override
        public void addInput(Batch batch) {
            input = batch;
        }

        @Override
        public void finishInput() {
            isInputFinished = true;
        }

        @Override
        public @Nullable Batch getOutput() {
            if (input != null && !requireNonNull(rows).tryAdd(input)) {
                return null;
            }
            input = null;
            return reader.get();
        }

        @Override
        public boolean isFinished() {
            return isInputFinished;
        }
    }

    /** Keeps each batch until every reader has moved past it. */
    private static final class QueuedRows implements Rows {
        private static final class Entry {
            final MemoryContext memory;
            final Batch batch;
            int readerCount;

            Entry(MemoryContext memory, Batch batch, int readerCount) {
                this.memory = memory;
                this.batch = batch;
                this.readerCount = readerCount;
            }
        }

        private final List<Type> types;
        private final MemoryContext memory;
        private final List<Queue<Entry>> unreadEntriesByReader = new ArrayList<>();

        QueuedRows(List<Type> types, MemoryContext memory) {
            this.types = types;
            this.memory = memory;
        }

        @Override
        public boolean tryAdd(Batch batch) {
            MemoryContext entryMemory = memory.createChild();
            BatchBuilder copy = new BatchBuilder(types, entryMemory);
            copy.append(batch);
            Entry entry = new Entry(entryMemory, copy.build(Batch.NO_SOURCE), unreadEntriesByReader.size());
            unreadEntriesByReader.forEach(entries -> entries.add(entry));
            return true;
        }

        @Override
        public Supplier<@Nullable Batch> createReader() {
            Queue<Entry> unreadEntries = new ArrayDeque<>();
            unreadEntriesByReader.add(unreadEntries);
            return new Supplier<>() {
                private @Nullable Entry current;

                @Override
                public @Nullable Batch get() {
                    if (current != null && --current.readerCount == 0) {
                        current.memory.close();
                    }
                    current = unreadEntries.poll();
                    return current == null ? null : current.batch;
                }
            };
        }
    }

    /** Keeps the first of the rows that are equal in their first {@code keyCount} columns. */
    private static final class DistinctRows implements Rows {
        private final List<Type> types;
        private final OperatorContext context;
        private final GroupTable groups;

        DistinctRows(List<Type> types, int keyCount, OperatorContext context) {
            this.types = types;
            this.context = context;
            List<AggregateCall> payload = IntStream.range(keyCount, types.size())
                    .mapToObj(index -> new AggregateCall(AggregateCall.Function.ANY_VALUE, index, types.get(index)))
                    .toList();
            Aggregation aggregation =
                    new Aggregation(types, IntStream.range(0, keyCount).boxed().toList(), payload, types);
            groups = new GroupTable(new GroupFormat(aggregation, context.getMemory()), /* seed= */ 1, context);
        }

        @Override
        public boolean tryAdd(Batch batch) {
            if (groups.getGroupCount() >= HashIndex.MAX_GROUP_COUNT) {
                throw new ZaffreException(
                        ErrorCode.MEMORY_LIMIT_EXCEEDED,
                        "A recursive UNION has over " + HashIndex.MAX_GROUP_COUNT + " rows");
            }
            return groups.tryAdd(batch);
        }

        @Override
        public Supplier<@Nullable Batch> createReader() {
            RowCursor cursor = groups.createCursor();
            List<ScratchVector> columns = ScratchVector.createAll(types, context.getMemory());
            return () -> cursor.hasRemaining() ? cursor.read(columns, context.getBatchSize()) : null;
        }
    }
}
