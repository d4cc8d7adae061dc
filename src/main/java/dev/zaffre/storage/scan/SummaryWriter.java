package dev.zaffre.storage.scan;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.ColumnMapper;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.storage.file.LocalFile;
import dev.zaffre.storage.segment.BlockValues;
import dev.zaffre.storage.segment.ByteSource;
import java.io.IOException;
import java.util.List;

/**
 * Stores the {@link SummaryLoad summaries} of joined columns before any query needs them. Unlike a scan, it stores no join index and
 * adds nothing to the column cache. It blocks for the disk. Not thread-safe.
 */
public final class SummaryWriter {
    /** Runs before each step of about 0.1 ms, and may delay it. */
    public interface Pacer {
        void awaitTurn() throws InterruptedException;
    }

    /** The summary of {@code column} in one split. */
    private static final class Summary {
        final ScanColumn column;
        final BlockValues.Writer blocks = new BlockValues.Writer();
        int runCount;

        Summary(ScanColumn column) {
            this.column = column;
        }
    }

    private final List<Column> keyColumns;
    private final ScanColumn indexColumn;
    private final List<ScanColumn> joinedColumns;
    private final ScanResources resources;
    private final MemoryContext memory;
    private final Pacer pacer;

    /** {@code columns} are those of a scan: the keys of one join, and the {@code derivedColumns}, of which its join index is first. */
    public SummaryWriter(
            List<Column> columns,
            List<DerivedColumn> derivedColumns,
            ScanResources resources,
            OperatorContext context,
            Pacer pacer) {
        this.resources = resources;
        this.pacer = pacer;
        memory = context.getMemory();
        keyColumns = columns.subList(0, columns.size() - derivedColumns.size());
        List<ScanColumn> scanColumns = ScanColumn.createAll(columns, derivedColumns, context);
        indexColumn = scanColumns.get(keyColumns.size());
        joinedColumns = scanColumns.stream()
                .skip(keyColumns.size() + 1)
                .filter(column -> SummaryLoad.supportsColumn(column, indexColumn))
                .toList();
    }

    /** Summarizes the splits of {@code file} that lack a summary. It fails as {@link LocalFile#read} does. */
    public void summarizeFile(LocalFile file) throws InterruptedException {
        for (int index = 0; index < file.getSplitCount() && !joinedColumns.isEmpty(); index++) {
            ScanSplit split = new ScanSplit(0, file, index);
            pacer.awaitTurn();
            if (split.getRowCount() > BlockValues.BLOCK_ROW_COUNT && !hasSummaries(split)) {
                try (MemoryContext splitMemory = memory.createChild()) {
                    summarizeSplit(split, splitMemory);
                }
            }
        }
    }

    /** A query derives a joined column's summary for the current dimension from that of the join index. */
    private boolean hasSummaries(ScanSplit split) {
        DerivedStore.Slot slot = SummaryLoad.getSlot(resources.derivedStore, split, indexColumn);
        try {
            return joinedColumns.stream()
                            .allMatch(column -> resources.derivedStore.hasFamily(
                                    SummaryLoad.getIdentity(column).family()))
                    && ByteSource.readFile(slot.path(), slot::readEntry)
                            .filter(entry -> SummaryLoad.isUsable(
                                    entry,
                                    indexColumn,
                                    version -> version
                                                    == requireNonNull(getMapper(indexColumn)
                                                                    .getIdentity())
                                                            .version()
                                            || getMapper(indexColumn).canUpdate(version)))
                            .isPresent();
        } catch (IOException _) {
            return false;
        }
    }

    private void summarizeSplit(ScanSplit split, MemoryContext splitMemory) throws InterruptedException {
        Batch keys = split.file()
                .read(source -> new FileColumns(split.file().getIndex(), source)
                        .readSplit(split.indexInFile(), keyColumns, splitMemory));
        Summary indexSummary = new Summary(indexColumn);
        List<Summary> summaries = joinedColumns.stream().map(Summary::new).toList();
        for (int firstRow = 0; firstRow < keys.rowCount(); firstRow += BlockValues.BLOCK_ROW_COUNT) {
            pacer.awaitTurn();
            int rowCount = Math.min(BlockValues.BLOCK_ROW_COUNT, keys.rowCount() - firstRow);
            Vector imageRows = getMapper(indexColumn).map(keys.slice(firstRow, rowCount));
            indexSummary.blocks.addBlock(imageRows, rowCount);
            for (Summary summary : summaries) {
                Vector values = getMapper(summary.column).map(imageRows, rowCount);
                summary.blocks.addBlock(values, rowCount);
                summary.runCount += SummaryLoad.countValueChanges(values, rowCount, rowCount);
            }
        }
        boolean isAnyOrdered = false;
        for (Summary summary : summaries) {
            boolean isOrdered = summary.runCount < SummaryLoad.getMaxRunCount(keys.rowCount());
            storeSummary(split, summary, isOrdered, splitMemory);
            isAnyOrdered |= isOrdered;
        }
        storeSummary(split, indexSummary, isAnyOrdered, splitMemory);
        resources.metrics.summarizedSplits().increment();
    }

    /** An unordered split gets unknown blocks, which take no space and keep it from being read again after each restart. */
    private void storeSummary(ScanSplit split, Summary summary, boolean isOrdered, MemoryContext splitMemory) {
        BlockValues.Writer blocks = isOrdered ? summary.blocks : new BlockValues.Writer();
        for (int block = 0; !isOrdered && block < BlockValues.countBlocks(split.getRowCount()); block++) {
            blocks.addUnknownBlock();
        }
        SummaryLoad.storeSummary(resources.derivedStore, split, summary.column, blocks.encodeBlocks(splitMemory));
    }

    private static ColumnMapper getMapper(ScanColumn column) {
        return requireNonNull(column.derivation()).mapper();
    }
}
