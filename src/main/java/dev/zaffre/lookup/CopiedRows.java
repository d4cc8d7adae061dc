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
record CopiedRows(Vector keys, CodedRows rows, long ttlNanos) {}
