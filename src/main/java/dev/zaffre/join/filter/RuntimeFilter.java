package dev.zaffre.join.filter;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.execution.RowFilter;
import dev.zaffre.execution.StreamingOperator;
import dev.zaffre.join.ImageHandle;
import dev.zaffre.join.ImageOperator;
import dev.zaffre.join.image.Image;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.PlanNode.BroadcastJoin;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The filter of one {@link JoinType#RUNTIME_FILTER} step, which the tasks of a worker share. Thread-safe. */
public final class RuntimeFilter implements OperatorFactory {
    private record Content(FilterHeader header, Buffer words) {}

    private final BroadcastJoin node;
    private final ImageHandle handle;
    private final MemoryContext memory;
    private final AtomicLong removedRowCount = new AtomicLong();

    @GuardedBy("this")
    private @Nullable Content content;

    /** Takes over {@code handle}, which has the columns of {@link #findImageColumns}. {@code fragmentMemory} outlives the tasks. */
    public RuntimeFilter(BroadcastJoin node, ImageHandle handle, MemoryContext fragmentMemory) {
        this.node = node;
        this.handle = handle;
        memory = fragmentMemory.createChild();
    }

    /** Returns the columns of the offsets and the pages. Only the coordinator needs the bounds of the keys. */
    public static BitSet findImageColumns(BroadcastJoin node) {
        BitSet columnIndexes = new BitSet();
        columnIndexes.set(node.probeKeys().size(), node.imageTypes().size());
        return columnIndexes;
    }

    /** Returns an operator that waits for the image and then runs {@code operator}, which may call {@link #createProbe}. */
    public Operator runWhenLoaded(Supplier<Operator> operator) {
        return new ImageOperator(handle, _ -> operator.get());
    }

    public synchronized RowFilter createProbe() {
        if (content == null) {
            content = readContent(handle.getImage().resultNow());
        }
        return new FilterProbe(content.header(), content.words(), removedRowCount);
    }

    public long getRemovedRowCount() {
        return removedRowCount.get();
    }

    @Override
    public Operator createOperator(OperatorContext context) {
        return runWhenLoaded(() -> new FilterOperator(node, createProbe(), context.getMemory()));
    }

    @Override
    public void close() {
        memory.close();
        handle.close();
    }

    private Content readContent(Image image) {
        int rowCount = image.index().getRowCount();
        int[] rows = new int[1];
        try (MemoryContext scratchMemory = memory.createChild()) {
            ScratchVector offsetScratch = new ScratchVector(Type.BIGINT, scratchMemory);
            ScratchVector pageScratch = new ScratchVector(Type.VARBINARY, scratchMemory);
            int offsetColumn = node.probeKeys().size();
            Content result = null;
            // Each task of the build ends with its header, so the last row has one.
            for (rows[0] = rowCount - 1; rows[0] >= 0; rows[0]--) {
                long offset = image.getColumn(offsetColumn)
                        .gather(rows, 1, offsetScratch)
                        .getLong(0);
                Vector pages = image.getColumn(offsetColumn + 1).gather(rows, 1, pageScratch);
                Buffer page = new Buffer(pages.getStringAddress(0), pages.getStringLength(0));
                if (offset != FilterHeader.OFFSET) {
                    mergePage(page, requireNonNull(result).words().slice(offset, page.size()));
                } else if (result == null) {
                    FilterHeader header = FilterHeader.decodeHeader(page);
                    result = new Content(header, memory.allocateZeroed(Long.BYTES * Math.max(1L, header.wordCount())));
                }
            }
            return requireNonNull(result);
        }
    }

    private static void mergePage(Buffer page, Buffer target) {
        int wordCount = (int) (page.size() / Long.BYTES);
        for (int index = 0; index < wordCount; index++) {
            target.setLong(index, target.getLong(index) | page.getLong(index));
        }
    }

    /** Applies a filter that no scan has absorbed. */
    private static final class FilterOperator extends StreamingOperator {
        private final BroadcastJoin node;
        private final RowFilter probe;
        private final List<ScratchVector> scratchVectors;

        FilterOperator(BroadcastJoin node, RowFilter probe, MemoryContext memory) {
            this.node = node;
            this.probe = probe;
            scratchVectors = node.getOutputTypes().stream()
                    .map(type -> new ScratchVector(type, memory))
                    .toList();
        }

        @Override
        protected @Nullable Batch transform(Batch batch) {
            int count = probe.shouldTestBatch()
                    ? probe.selectRows(new Batch(
                            batch.rowCount(),
                            node.probeKeys().stream().map(batch::getColumn).toList()))
                    : batch.rowCount();
            if (count == 0) {
                return null;
            }
            List<Vector> columns = new ArrayList<>();
            for (int columnIndex : node.probeOutputs()) {
                Vector column = batch.getColumn(columnIndex);
                columns.add(
                        count == batch.rowCount()
                                ? column
                                : scratchVectors.get(columns.size()).gather(column, probe.getRows(), count));
            }
            return new Batch(count, columns, batch.sourceId());
        }
    }
}
