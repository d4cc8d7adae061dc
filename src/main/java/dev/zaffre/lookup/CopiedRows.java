package dev.zaffre.lookup;

import dev.zaffre.columnar.Vector;
import dev.zaffre.lookup.table.CodedRows;

/** The rows of one {@link CopyProtocol.Copy}, none of which expires within {@code ttlNanos} of its request. */
record CopiedRows(Vector keys, CodedRows rows, long ttlNanos) {}
