package dev.zaffre.table.write;

import dev.zaffre.table.metadata.KeyRange;
import dev.zaffre.table.metadata.LeadingKey;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.TableProperties;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Function;

/**
 * Orders the inputs of a write by their {@link LeadingKey}, and cuts them into batches that end between partitions. A batch's
 * outputs that overlap later inputs become inputs again, so that a partition is in the end written by one batch, however its rows
 * were spread. Not thread-safe.
 */
final class LayoutSweep<T> {
    /** Each pass divides the range of a file by the files of a batch, so few inputs need more than two. */
    private static final int MAX_PASS_COUNT = 4;

    /** {@code passCount} batches have written the rows of {@code value} so far. */
    record Input<T>(T value, long rowCount, KeyRange range, int passCount) {}

    /** A batch ends at the first boundary of partitions from {@code minRowCount} on, and otherwise at {@code maxRowCount}. */
    record BatchLimits(long minRowCount, long maxRowCount) {}

    private record QueuedInput<T>(Input<T> input, long sequenceNumber) {}

    /** Of inputs that start together, the widest is first, so that the outputs of a pass wait for the rest of that pass. */
    private final Queue<QueuedInput<T>> queue = new PriorityQueue<>(Comparator.comparing(
                    (QueuedInput<T> queued) -> queued.input().range().minimum(), KeyRange::compareValues)
            .thenComparing(
                    queued -> queued.input().range().maximum(), Collections.reverseOrder(KeyRange::compareValues))
            .thenComparingLong(QueuedInput::sequenceNumber));

    private final TableProperties properties;
    private final LeadingKey key;
    private long addedCount;
    private long queuedRowCount;

    LayoutSweep(TableProperties properties, LeadingKey key) {
        this.properties = properties;
        this.key = key;
    }

    boolean isEmpty() {
        return queue.isEmpty();
    }

    void addInput(Input<T> input) {
        queue.add(new QueuedInput<>(input, addedCount++));
        queuedRowCount += input.rowCount();
    }

    void addFile(T value, Manifest.Entry file) {
        addInput(new Input<>(value, file.countRows(), key.getRange(file.statistics()), 0));
    }

    /** Removes and returns at least one input. */
    List<Input<T>> takeBatch(BatchLimits limits) {
        List<Input<T>> batch = new ArrayList<>();
        long rowCount = 0;
        do {
            batch.add(queue.remove().input());
            rowCount += batch.getLast().rowCount();
            queuedRowCount -= batch.getLast().rowCount();
        } while (!queue.isEmpty()
                && rowCount < limits.maxRowCount()
                && (rowCount < limits.minRowCount()
                        || queuedRowCount < limits.minRowCount() / 2
                        || KeyRange.compareValues(
                                        getFrontier(), batch.getLast().range().minimum())
                                == 0));
        return batch;
    }

    /** Returns whether the next batch depends on the outputs of {@code batch}, which is the last one taken. */
    boolean mayRepeatOutputs(List<Input<T>> batch) {
        if (queue.isEmpty() || key.column() == null || countPasses(batch) == MAX_PASS_COUNT) {
            return false;
        }
        KeyRange range =
                batch.stream().map(Input::range).reduce(KeyRange::include).orElseThrow();
        // A partition that exceeds a batch would be written again without end.
        return KeyRange.compareValues(range.maximum(), getFrontier()) >= 0
                && KeyRange.compareValues(range.minimum(), range.maximum()) != 0;
    }

    /** Adds those {@code outputs} of {@code batch} that a later batch must write again, and returns the others. */
    List<Manifest.Entry> repeatOverlappingFiles(
            List<Input<T>> batch, List<Manifest.Entry> outputs, Function<Manifest.Entry, T> createValue) {
        if (!mayRepeatOutputs(batch)) {
            return outputs;
        }
        Object frontier = getFrontier();
        List<Manifest.Entry> finalFiles = new ArrayList<>();
        for (Manifest.Entry file : outputs) {
            KeyRange range = key.getRange(file.statistics());
            if (KeyRange.compareValues(range.maximum(), frontier) >= 0
                    && (properties.usesRanges() || file.countRows() < properties.fileRowCount() / 2)) {
                addInput(new Input<>(createValue.apply(file), file.countRows(), range, countPasses(batch)));
            } else {
                finalFiles.add(file);
            }
        }
        return finalFiles;
    }

    private int countPasses(List<Input<T>> batch) {
        return 1 + batch.stream().mapToInt(Input::passCount).min().orElseThrow();
    }

    private Object getFrontier() {
        return queue.element().input().range().minimum();
    }
}
