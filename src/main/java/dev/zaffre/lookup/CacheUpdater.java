package dev.zaffre.lookup;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Vector;
import dev.zaffre.lookup.change.ChangeListener;
import dev.zaffre.lookup.change.FeedId;
import dev.zaffre.lookup.source.Projection;
import dev.zaffre.lookup.table.RowBlock;
import dev.zaffre.memory.MemoryContext;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Applies one table's changes to its caches. */
final class CacheUpdater implements ChangeListener {
    private final CacheRegistry registry;
    private final FeedId id;
    private final MemoryContext memory;
    private final KeyClaims claims = new KeyClaims();
    private final PackedProber packedProber = new PackedProber(claims);
    private final PartitionProber partitionProber = new PartitionProber(claims);

    CacheUpdater(CacheRegistry registry, FeedId id, MemoryContext memory) {
        this.registry = registry;
        this.id = id;
        this.memory = memory;
    }

    @Override
    public List<Column> listPushedColumns() {
        List<Column> columns = new ArrayList<>();
        registry.visitTrackedCaches(id, cache -> {
            if (cache.acceptsPushedRows()) {
                columns.addAll(cache.getProjection().columns());
            }
        });
        return columns;
    }

    @Override
    public void applyChanges(Batch keys, List<Column> columns, @Nullable Batch rows) {
        registry.visitTrackedCaches(id, cache -> {
            try (MemoryContext blockMemory = memory.createChild()) {
                RowBlock block = new RowBlock(cache.getFormat(), blockMemory);
                block.reset(cache.getFormat(), keys.rowCount());
                if (rows != null
                        && cache.getFreshness().hasBarrier()
                        && columns.containsAll(cache.getProjection().columns())) {
                    encodeRows(cache.getProjection(), columns, rows, block);
                }
                packedProber.replaceRows(cache, keys.getColumn(0), block);
                partitionProber.replaceRows(cache, keys.getColumn(0), block);
            }
        });
    }

    @Override
    public void applyGap() {
        registry.removeTrackedCaches(id);
    }

    @Override
    public void confirmBarrier(long barrierNanos) {
        registry.visitTrackedCaches(id, cache -> cache.getFreshness().confirmBarrier(barrierNanos));
    }

    /** Stores {@code rows}, which have {@code columns} and then a status, in {@code block}. */
    static void encodeRows(Projection projection, List<Column> columns, Batch rows, RowBlock block) {
        int[] rowIndexes = IntStream.range(0, rows.rowCount()).toArray();
        var _ = KeyGroup.storeStates(rowIndexes, rows.columns().getLast(), block);
        for (int index = 0; index < projection.columns().size(); index++) {
            Vector values = rows.getColumn(columns.indexOf(projection.columns().get(index)));
            block.encodeColumn(index, values, rowIndexes, rowIndexes.length);
        }
    }
}
