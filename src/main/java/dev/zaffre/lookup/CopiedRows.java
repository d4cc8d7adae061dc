package dev.zaffre.lookup;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Vector;
import dev.zaffre.lookup.change.Frames;
import dev.zaffre.lookup.source.Projection;
import dev.zaffre.lookup.table.CodedRows;
import dev.zaffre.lookup.table.RowBlock;
import dev.zaffre.memory.MemoryContext;
import java.util.List;

/** The rows of one {@link CopyProtocol.Copy}, none of which expires within {@code ttlNanos} of its request. */
record CopiedRows(Vector keys, CodedRows rows, long ttlNanos) {
    /** Decodes the response of a worker with cluster version 10. */
    static CopiedRows decodeRows(RowCache cache, byte[] keyFrame, OwnerProtocol.Rows response, MemoryContext memory) {
        Projection projection = cache.getProjection();
        Batch keys = Frames.decodeBatch(keyFrame, List.of(projection.keyType()), memory);
        RowBlock rows = new RowBlock(cache.getFormat(), memory);
        rows.reset(cache.getFormat(), keys.rowCount());
        CacheUpdater.encodeRows(
                projection,
                projection.columns(),
                Frames.decodeRows(response.rowFrame(), projection.columns(), memory),
                rows);
        return new CopiedRows(keys.getColumn(0), rows, response.cacheTtlNanos());
    }
}
