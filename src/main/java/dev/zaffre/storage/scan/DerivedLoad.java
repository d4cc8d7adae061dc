package dev.zaffre.storage.scan;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.execution.ColumnMapper;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.storage.scan.ScanColumn.Derivation;
import dev.zaffre.storage.segment.ByteSource;
import dev.zaffre.storage.segment.Chunk;
import dev.zaffre.storage.segment.ChunkEncoder;
import dev.zaffre.storage.segment.ChunkValues;
import dev.zaffre.storage.segment.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Loads a derived column from the cache or the {@link DerivedStore}. Without either, the selected rows are mapped as they are
 * read, until scans have mapped a good part of the split; it is then computed as a whole, and stored.
 */
final class DerivedLoad extends ColumnLoad {
    /** The fraction of a split's rows that recent scans must have needed. Each mapped row may cost a probe for each use. */
    private static final double MIN_DEMAND = 0.25;

    private enum State {
        /** Followed by LOCATING, or by MAPPING if the column has no identity. */
        IDLE,
        /** Reads the store's entry. Followed by READING, MAPPING or COMPUTING. */
        LOCATING,
        /** Reads the stored chunk. Followed by IDLE, or by COMPUTING if it is damaged. */
        READING,
        /** Rows are mapped on request. Followed by COMPUTING if all rows are needed. */
        MAPPING,
        /** Maps a batch in each step. Followed by IDLE. */
        COMPUTING
    }

    private final Derivation derivation;
    private final ColumnMapper mapper;

    private State state = State.IDLE;
    private CompletableFuture<Optional<DerivedStore.Entry>> entryRead = completeEmpty();

    /** The chunk while READING, or an earlier version of it while COMPUTING. */
    private CompletableFuture<Optional<Chunk>> chunkRead = completeEmpty();

    private @Nullable Computation computation;

    private record Computation(MemoryContext memory, VectorBuilder results, ScratchVector earlierScratch) {}

    DerivedLoad(SplitLoad load, ScanColumn column) {
        super(load, column);
        derivation = requireNonNull(column.derivation());
        mapper = derivation.mapper();
    }

    @Override
    boolean advanceLoad(boolean whole) {
        if (!entryRead.isDone() || !chunkRead.isDone()) {
            return false;
        }
        return switch (state) {
            case IDLE -> startLoad(whole);
            case LOCATING -> enterState(chooseSource(whole), whole);
            case READING -> finishRead();
            case MAPPING -> whole ? enterState(startComputation(), true) : prepareInputs(false);
            case COMPUTING -> prepareInputs(true) && computeBatch();
        };
    }

    @Override
    Vector readSelectedRows(Rows rows) {
        return getChunk() != null
                ? super.readSelectedRows(rows)
                : mapper.map(readInputs(rows, ColumnLoad::readSelectedRows));
    }

    @Override
    @Nullable
    Dictionary getDictionary(Chunk chunk) {
        return mapper.getDictionary();
    }

    private ColumnLoad getInput() {
        return load.getColumn(derivation.getFirstInputIndex());
    }

    private boolean prepareInputs(boolean whole) {
        boolean isPrepared = true;
        for (int index : derivation.inputIndexes()) {
            isPrepared &= load.getColumn(index).prepareRows(whole);
        }
        return isPrepared;
    }

    private Batch readInputs(Rows rows, BiFunction<ColumnLoad, Rows, Vector> readRows) {
        List<Vector> vectors = new ArrayList<>();
        for (int index : derivation.inputIndexes()) {
            vectors.add(readRows.apply(load.getColumn(index), rows));
        }
        return new Batch(rows.getCount(), vectors);
    }

    private boolean enterState(State nextState, boolean whole) {
        state = nextState;
        return advanceLoad(whole);
    }

    private boolean startLoad(boolean whole) {
        if (column.identity() == null) {
            return enterState(State.MAPPING, false);
        }
        if (takeCachedChunk()) {
            return true;
        }
        DerivedStore.Slot slot = getSlot();
        entryRead = load.readDerivedFile(slot.path(), slot::readEntry);
        return enterState(State.LOCATING, whole);
    }

    private State chooseSource(boolean whole) {
        DerivedStore.Entry entry = findEntry(version -> version == getMapperVersion());
        if (entry != null) {
            startChunkRead(createReader(entry.extent(), whole));
            return State.READING;
        }
        double cost = Math.min(
                1, load.getMask().countRows() / (MIN_DEMAND * load.getSplit().getRowCount()));
        return whole
                        || (!load.isSparse()
                                && load.getResources().derivationDemand.addCost(getKey(), cost))
                ? startComputation()
                : State.MAPPING;
    }

    private boolean finishRead() {
        Optional<Chunk> chunk = chunkRead.resultNow();
        chunk.ifPresent(this::acceptChunk);
        chunkRead = completeEmpty();
        state = chunk.isPresent() ? State.IDLE : State.COMPUTING;
        return chunk.isPresent();
    }

    private State startComputation() {
        DerivedStore.Entry earlier = findEntry(mapper::canUpdate);
        if (earlier != null) {
            MemoryContext memory = load.getMemory();
            startChunkRead(source -> earlier.extent().readChunk(source, null, memory));
        }
        return State.COMPUTING;
    }

    /** Returns whether the chunk is complete. */
    private boolean computeBatch() {
        if (computation == null) {
            MemoryContext memory = load.getMemory().createChild();
            Type type = mapper.getDictionary() != null
                    ? Type.BIGINT
                    : column.column().type();
            computation = new Computation(memory, new VectorBuilder(type, memory), new ScratchVector(type, memory));
        }
        VectorBuilder results = computation.results();
        int rowCount = load.getSplit().getRowCount();
        Rows rows =
                Rows.ofRange(results.getRowCount(), Math.min(load.getBatchSize(), rowCount - results.getRowCount()));
        Batch inputs = readInputs(rows, ColumnLoad::readRows);
        Chunk earlier = chunkRead.resultNow().orElse(null);
        Vector batch = earlier == null
                ? mapper.map(inputs)
                : mapper.update(
                        inputs.getColumn(0),
                        new ChunkValues(earlier, null, true).read(rows, computation.earlierScratch()),
                        rows.getCount());
        results.appendRange(new Vector(results.getType(), batch.values(), batch.nulls(), null), 0, rows.getCount());
        if (results.getRowCount() < rowCount) {
            return false;
        }
        SummaryLoad.storeIfOrdered(load, column, results.build(), getInput(), computation.memory());
        publishChunk(ChunkEncoder.encode(results.build(), rowCount, computation.memory()));
        computation.memory().close();
        state = State.IDLE;
        return true;
    }

    private void publishChunk(Chunk chunk) {
        ScanResources resources = load.getResources();
        resources.metrics.derivedChunks().increment();
        resources.derivedStore.storeChunk(
                getSlot(), derivation.inputVersion(), getMapperVersion(), chunk, /* isSummary= */ false);
        acceptChunk(chunk.copyTo(reserveMemory(true, chunk.getBytes().size())));
    }

    private DerivedStore.@Nullable Entry findEntry(LongPredicate acceptsMapperVersion) {
        return entryRead
                .resultNow()
                .filter(entry -> entry.inputVersion() == derivation.inputVersion()
                        && acceptsMapperVersion.test(entry.mapperVersion()))
                .orElse(null);
    }

    private long getMapperVersion() {
        return requireNonNull(mapper.getIdentity()).version();
    }

    private DerivedStore.Slot getSlot() {
        return load.getResources()
                .derivedStore
                .getSlot(requireNonNull(column.identity()).family(), load.getSplit());
    }

    private void startChunkRead(ByteSource.Reader<Chunk> reader) {
        chunkRead = load.readDerivedFile(getSlot().path(), source -> Optional.of(reader.readFrom(source)));
    }

    private static <T> CompletableFuture<Optional<T>> completeEmpty() {
        return CompletableFuture.completedFuture(Optional.empty());
    }
}
