package dev.zaffre.table.write;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.zaffre.columnar.Column;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.SortKey;
import dev.zaffre.plan.WriteSpec;
import dev.zaffre.storage.file.ColumnNames;
import dev.zaffre.table.metadata.FileSample;
import dev.zaffre.table.metadata.TableProperties;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Builds the steps that every plan of one write shares: the filter, the sort by the clustering key and the table writer.
 *
 * @param rowCount the rows that the write adds to the table, or an estimate
 * @param dimension absent if the rows are sorted only by their own columns
 */
public record WriteSteps(
        WriteTarget target,
        RowFilter rows,
        long rowCount,
        @Nullable DimensionJoin dimension) {
    /** Smaller splits are joined with those that follow, except in the rewrite of one file. */
    private static final int MIN_SPLIT_ROW_COUNT = WriteSpec.MAX_SPLIT_ROW_COUNT / 4;

    public WriteSteps(WriteTarget target, RowFilter rows, long rowCount) {
        this(target, rows, rowCount, null);
    }

    WriteSteps withDimension(DimensionJoin newDimension) {
        return new WriteSteps(target, rows, rowCount, newDimension);
    }

    /** Returns the chain that writes {@code slices} to one file, or to several if they have twice the intended rows. Their splits stay unless the filter changes them. */
    PlanNode writeSlices(List<InputSlice> slices, boolean removesRows) {
        int minSplitRowCount = slices.size() == 1 ? 1 : MIN_SPLIT_ROW_COUNT;
        WriteSpec spec = new WriteSpec(
                slices.getLast().name(),
                rows.storedColumns(),
                listRangeColumnIndexes(),
                WriteSpec.FileKeys.NONE,
                removesRows ? Long.MAX_VALUE : divideEvenly(InputSlice.sumRowCounts(slices)),
                removesRows ? List.of() : planSplits(slices, minSplitRowCount),
                minSplitRowCount,
                computeSamplingRate(slices.getFirst().splitRowCounts().getFirst()),
                Long.MAX_VALUE);
        PlanNode input = rows.createStep(InputSlice.createScan(slices, rows.readColumns()), List.of());
        // The remaining rows of a stored file are in order already.
        return removesRows ? new PlanNode.TableWrite(input, spec) : sortAndWrite(input, spec);
    }

    /** Returns the chain that writes {@code input}, which starts with the stored columns, to files of the table's size. */
    PlanNode writeRows(PlanNode input, WriteSpec.FileKeys keys) {
        // A range may exceed the size that its sample has predicted, and should remain one file.
        long maxFileRowCount = (keys.equals(WriteSpec.FileKeys.NONE) ? 1L : 2L)
                * target.properties().fileRowCount();
        return sortAndWrite(
                input,
                new WriteSpec(
                        target.tableName() + "/part",
                        rows.storedColumns(),
                        listRangeColumnIndexes(),
                        keys,
                        maxFileRowCount,
                        List.of(),
                        MIN_SPLIT_ROW_COUNT,
                        computeSamplingRate(target.properties().fileRowCount()),
                        Long.MAX_VALUE));
    }

    private PlanNode sortAndWrite(PlanNode input, WriteSpec spec) {
        Set<Integer> sortColumns = new LinkedHashSet<>(spec.fileKeys().listColumns());
        List<Column> joinedColumns = dimension == null ? List.of() : dimension.listAddedColumns();
        int firstJoinedColumn = input.getOutputTypes().size();
        for (TableProperties.OrderColumn key : target.properties().listOrderColumns()) {
            if (key.isJoined()) {
                ColumnNames.findColumn(joinedColumns, key.name())
                        .ifPresent(column -> sortColumns.add(firstJoinedColumn + joinedColumns.indexOf(column)));
            } else {
                rows.findColumn(key.name()).ifPresent(column -> sortColumns.add(((ColumnReference) column).index()));
            }
        }
        int rangeColumn = spec.fileKeys().rangeColumn();
        sortColumns.remove(rangeColumn);
        List<SortKey> order = SortKey.listAscending(List.copyOf(sortColumns));
        PlanNode joined = dimension == null ? input : dimension.createStep(input);
        if (rangeColumn != WriteSpec.NO_COLUMN) {
            return new PlanNode.TableWrite(new PlanNode.GroupSort(joined, rangeColumn, order), spec);
        }
        return new PlanNode.TableWrite(
                order.isEmpty() ? input : new PlanNode.Sort(joined, order, Long.MAX_VALUE), spec);
    }

    /** Ends at the first column that an appended file lacks. */
    private List<Integer> listRangeColumnIndexes() {
        return target.properties().listRangeColumns().stream()
                .map(rows::findColumn)
                .takeWhile(Optional::isPresent)
                .map(column -> ((ColumnReference) column.orElseThrow()).index())
                .toList();
    }

    /** Returns the rows of each of the files for {@code sliceRowCount} rows, which is below twice the intended rows. */
    private long divideEvenly(long sliceRowCount) {
        long fileCount = sliceRowCount / target.properties().fileRowCount();
        return fileCount < 2 ? Long.MAX_VALUE : Math.ceilDiv(sliceRowCount, fileCount);
    }

    private double computeSamplingRate(int typicalSplitRowCount) {
        long splitCount = Math.ceilDiv(rowCount, Math.min(typicalSplitRowCount, WriteSpec.MAX_SPLIT_ROW_COUNT));
        return FileSample.computeRate(
                target.existingSplitCount() + splitCount, rows.storedColumns().size());
    }

    /** Cuts sorted rows where the input's splits ended, so input that is ordered by the first key keeps narrow bounds. */
    private static List<Integer> planSplits(List<InputSlice> slices, int minSplitRowCount) {
        List<Integer> rowCounts = new ArrayList<>();
        long pendingCount = 0;
        for (int inputCount : Iterables.concat(Lists.transform(slices, InputSlice::splitRowCounts))) {
            pendingCount += inputCount;
            long partCount =
                    pendingCount < minSplitRowCount ? 0 : Math.ceilDiv(pendingCount, WriteSpec.MAX_SPLIT_ROW_COUNT);
            for (; partCount > 0; partCount--) {
                rowCounts.add((int) (pendingCount / partCount));
                pendingCount -= rowCounts.getLast();
            }
        }
        return rowCounts;
    }
}
