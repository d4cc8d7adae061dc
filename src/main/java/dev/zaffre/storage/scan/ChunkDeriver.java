package dev.zaffre.storage.scan;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.ColumnMapper;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.storage.scan.ColumnCache.Entry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds the derived columns to the stored chunks of one task's splits, from the cache or by computing them. */
final class ChunkDeriver {
    /** The wide values while they are computed, then their narrow form and null flags. */
    private static final int PEAK_BYTES_PER_ROW = 17;

    /** {@code lineage} is the stored column and the cache keys of the mappers that lead from it to this column. */
    private record Derivation(int inputIndex, ColumnMapper mapper, ScratchVector inputScratch, List<Object> lineage) {}

    private record DerivedKey(long fileId, int indexInFile, List<Object> lineage)
            implements ColumnCache.Key<DerivedLoad> {
        @Override
        public boolean isComplete(DerivedLoad load) {
            return load.getChunk() != null;
        }
    }

    /** A column that is not cached, and is computed for the rows that are read. */
    private record MappingReader(ColumnReader input, Derivation derivation) implements ColumnReader {
        @Override
        public Vector readRange(int firstRow, int count, ScratchVector scratch) {
            return derivation.mapper().map(input.readRange(firstRow, count, derivation.inputScratch()), count);
        }

        @Override
        public Vector readRows(int[] rows, int count, ScratchVector scratch) {
            return derivation.mapper().map(input.readRows(rows, count, derivation.inputScratch()), count);
        }
    }

    private final ColumnCache cache;
    private final OperatorContext context;
    private final int storedColumnCount;
    private final List<Derivation> derivations = new ArrayList<>();
    private final List<ColumnReader> readers = new ArrayList<>();
    private @Nullable DerivedLoad pendingLoad;

    ChunkDeriver(List<Column> columns, List<DerivedColumn> derivedColumns, ColumnCache cache, OperatorContext context) {
        this.cache = cache;
        this.context = context;
        storedColumnCount = columns.size() - derivedColumns.size();
        for (DerivedColumn derived : derivedColumns) {
            int inputIndex = derived.inputIndex();
            ColumnMapper mapper = derived.mapperFactory().apply(context);
            Object cacheKey = mapper.getCacheKey();
            Object inputLineage = inputIndex < storedColumnCount
                    ? columns.get(inputIndex)
                    : derivations.get(inputIndex - storedColumnCount).lineage();
            derivations.add(new Derivation(
                    inputIndex,
                    mapper,
                    new ScratchVector(columns.get(inputIndex).type(), context.getMemory()),
                    cacheKey == null ? List.of() : List.of(inputLineage, cacheKey)));
        }
    }

    /**
     * Takes at most one step, and returns a reader for each column of the scan once all are ready. The chunks stay in memory
     * until {@code load}, whose stored chunks are decoded, is closed.
     */
    @Nullable
    List<ColumnReader> advance(SplitLoad load) {
        if (readers.isEmpty()) {
            readers.addAll(load.getChunks());
        }
        while (readers.size() < storedColumnCount + derivations.size()) {
            Derivation derivation = derivations.get(readers.size() - storedColumnCount);
            ColumnReader input = readers.get(derivation.inputIndex());
            if (derivation.lineage().isEmpty()) {
                readers.add(new MappingReader(input, derivation));
                continue;
            }
            pendingLoad = pendingLoad != null ? pendingLoad : acquireLoad(load, derivation);
            ColumnChunk chunk = pendingLoad.getChunk();
            if (chunk == null) {
                pendingLoad.advance(input, derivation.inputScratch(), derivation.mapper(), context.getBatchSize());
                return null;
            }
            readers.add(chunk);
            pendingLoad = null;
        }
        List<ColumnReader> result = List.copyOf(readers);
        readers.clear();
        return result;
    }

    private DerivedLoad acquireLoad(SplitLoad load, Derivation derivation) {
        ScanSplit split = load.getSplit();
        int rowCount = split.getLayout().rowCount();
        Entry<DerivedLoad> entry = cache.acquire(
                new DerivedKey(split.file().getFile().id(), split.indexInFile(), derivation.lineage()),
                (long) PEAK_BYTES_PER_ROW * rowCount,
                memory -> new DerivedLoad(rowCount, memory));
        if (entry != null) {
            load.addReleaseAction(() -> cache.release(entry));
            return entry.getValue();
        }
        MemoryContext memory = context.getMemory().createChild();
        load.addReleaseAction(memory::close);
        return new DerivedLoad(rowCount, memory);
    }
}
