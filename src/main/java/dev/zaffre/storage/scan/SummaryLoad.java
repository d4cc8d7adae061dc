package dev.zaffre.storage.scan;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.ColumnMapper;
import dev.zaffre.execution.ColumnMapper.Identity;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.storage.scan.ScanColumn.Derivation;
import dev.zaffre.storage.segment.BlockValues;
import dev.zaffre.storage.segment.Chunk;
import dev.zaffre.storage.segment.Rows;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Loads the <em>summary</em> of a joined column: its {@link BlockValues} under the query's version of the dimension. A split has one only
 * if it is ordered by that column. It then also has the summary of its join index, from which that of any later version follows without a
 * read of the split's keys; journal/joined-column-summaries.md. Without either, the load has no chunk.
 */
final class SummaryLoad extends ColumnLoad {
    private static final long IDENTITY_SALT = Hashing.hashText("summary");

    /** A split counts as ordered by a column whose runs of equal values have this many rows on average. */
    private static final int MIN_RUN_LENGTH = 8;

    private record StoredSummary(Chunk chunk, long mapperVersion) {}

    private final ScanColumn joinedColumn;
    private final ScanColumn indexColumn;
    private @Nullable CompletableFuture<Optional<StoredSummary>> summaryRead;
    private @Nullable CompletableFuture<Optional<StoredSummary>> indexRead;

    SummaryLoad(SplitLoad load, ScanColumn joinedColumn) {
        super(load, new ScanColumn(joinedColumn.column(), getIdentity(joinedColumn), joinedColumn.scratch(), null));
        this.joinedColumn = joinedColumn;
        indexColumn = load.getColumn(getDerivation(joinedColumn).getFirstInputIndex()).column;
    }

    /** Returns whether {@code column} holds integers or codes that are derived from the derived {@code inputColumn}, and are stored. */
    static boolean supportsColumn(ScanColumn column, ScanColumn inputColumn) {
        Type type = column.column().type();
        return column.identity() != null
                && inputColumn.derivation() != null
                && !type.equals(Type.BOOLEAN)
                && (type.getLayout() == Layout.LONG
                        || getDerivation(column).mapper().getDictionary() != null);
    }

    /** Returns the identity of the summary of a derived {@code column}. */
    static Identity getIdentity(ScanColumn column) {
        Identity identity = requireNonNull(column.identity());
        return new Identity(
                Hashing.combine(identity.family(), IDENTITY_SALT), Hashing.combine(identity.version(), IDENTITY_SALT));
    }

    /** Stores the summaries of {@code column} and of {@code input}, if all {@code values} of the column show that they order the split. */
    static void storeIfOrdered(
            SplitLoad load, ScanColumn column, Vector values, ColumnLoad input, MemoryContext memory) {
        int rowCount = load.getSplit().getRowCount();
        if (rowCount <= BlockValues.BLOCK_ROW_COUNT
                || !supportsColumn(column, input.column)
                || countValueChanges(values, rowCount, getMaxRunCount(rowCount)) == getMaxRunCount(rowCount)) {
            return;
        }
        BlockValues.Writer summary = new BlockValues.Writer();
        BlockValues.Writer indexSummary = new BlockValues.Writer();
        for (int block = 0; block < BlockValues.countBlocks(rowCount); block++) {
            Rows rows = BlockValues.getRows(block, rowCount);
            summary.addBlock(values.slice(block * BlockValues.BLOCK_ROW_COUNT, rows.getCount()), rows.getCount());
            indexSummary.addBlock(input.readRows(rows), rows.getCount());
        }
        storeSummary(
                load.getResources().derivedStore, load.getSplit(), input.column, indexSummary.encodeBlocks(memory));
        storeSummary(load.getResources().derivedStore, load.getSplit(), column, summary.encodeBlocks(memory));
    }

    @Override
    boolean advanceLoad(boolean whole) {
        if (summaryRead == null) {
            if (takeCachedChunk()) {
                return true;
            }
            summaryRead = readSummary(joinedColumn, version -> version == getMapperVersion(joinedColumn));
        }
        if (!summaryRead.isDone()) {
            return false;
        }
        if (summaryRead.resultNow().isPresent()) {
            cacheChunk(summaryRead.resultNow().orElseThrow().chunk());
            return true;
        }
        if (indexRead == null) {
            indexRead = readSummary(indexColumn, getDerivation(indexColumn).mapper()::canUpdate);
        }
        if (!indexRead.isDone()) {
            return false;
        }
        indexRead.resultNow().ifPresent(this::computeSummary);
        return true;
    }

    @Override
    @Nullable
    Dictionary getDictionary(Chunk chunk) {
        return getDerivation(joinedColumn).mapper().getDictionary();
    }

    private void computeSummary(StoredSummary indexSummary) {
        boolean isCurrent = indexSummary.mapperVersion() == getMapperVersion(indexColumn);
        try (MemoryContext memory = load.getMemory().createChild()) {
            BlockValues.Reader blocks = new BlockValues.Reader(
                    indexSummary.chunk(), indexColumn.column().type(), null, memory);
            BlockValues.Writer summary = new BlockValues.Writer();
            for (int block = 0; block < BlockValues.countBlocks(load.getSplit().getRowCount()); block++) {
                Vector imageRows = blocks.readBlock();
                int count = blocks.getValueCount();
                if (imageRows != null
                        && (isCurrent || getDerivation(indexColumn).mapper().keepsResults(imageRows, count))) {
                    summary.addBlock(getDerivation(joinedColumn).mapper().map(imageRows, count), count);
                } else {
                    summary.addUnknownBlock();
                }
            }
            Chunk chunk = summary.encodeBlocks(memory);
            storeSummary(load.getResources().derivedStore, load.getSplit(), joinedColumn, chunk);
            cacheChunk(chunk);
        }
    }

    private void cacheChunk(Chunk chunk) {
        acceptChunk(chunk.copyTo(reserveMemory(true, chunk.getBytes().size())));
    }

    private CompletableFuture<Optional<StoredSummary>> readSummary(
            ScanColumn source, LongPredicate acceptsMapperVersion) {
        DerivedStore.Slot slot = getSlot(load.getResources().derivedStore, load.getSplit(), source);
        MemoryContext memory = load.getMemory();
        return load.readDerivedFile(slot.path(), bytes -> {
            DerivedStore.Entry entry = slot.readEntry(bytes).orElse(null);
            return entry == null || !isUsable(entry, source, acceptsMapperVersion)
                    ? Optional.empty()
                    : Optional.of(
                            new StoredSummary(entry.extent().readChunk(bytes, null, memory), entry.mapperVersion()));
        });
    }

    static boolean isUsable(DerivedStore.Entry entry, ScanColumn source, LongPredicate acceptsMapperVersion) {
        return entry.inputVersion() == getDerivation(source).inputVersion()
                && acceptsMapperVersion.test(entry.mapperVersion());
    }

    static void storeSummary(DerivedStore store, ScanSplit split, ScanColumn source, Chunk summary) {
        store.storeChunk(
                getSlot(store, split, source),
                getDerivation(source).inputVersion(),
                getMapperVersion(source),
                summary,
                /* isSummary= */ true);
    }

    /** Returns the most runs of equal values with which {@code rowCount} rows count as ordered. */
    static int getMaxRunCount(int rowCount) {
        return rowCount / MIN_RUN_LENGTH;
    }

    /** Counts the non-NULL values that differ from their predecessor, up to {@code maxCount}. */
    static int countValueChanges(Vector values, int rowCount, int maxCount) {
        int count = 0;
        for (int row = 1; row < rowCount && count < maxCount; row++) {
            count += values.isNull(row) || values.getLong(row) == values.getLong(row - 1) ? 0 : 1;
        }
        return count;
    }

    static DerivedStore.Slot getSlot(DerivedStore store, ScanSplit split, ScanColumn source) {
        return store.getSlot(getIdentity(source).family(), split);
    }

    private static Derivation getDerivation(ScanColumn column) {
        return requireNonNull(column.derivation());
    }

    private static long getMapperVersion(ScanColumn column) {
        ColumnMapper mapper = getDerivation(column).mapper();
        return requireNonNull(mapper.getIdentity()).version();
    }
}
