package dev.zaffre.lookup.change;

import dev.zaffre.columnar.Column;
import java.util.List;

/**
 * Changed keys of one table, optionally with rows that were read after those changes.
 *
 * @param keyFrame one column; empty for a gap, after which any key may have changed
 * @param rowFrame one row for each key, in the layout of {@link LookupResult#rows}; empty if {@code columns} is
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record ChangeSet(byte[] keyFrame, List<Column> columns, byte[] rowFrame) {
    static final ChangeSet GAP = new ChangeSet(new byte[0], List.of(), new byte[0]);

    boolean isGap() {
        return keyFrame.length == 0;
    }

    ChangeSet withoutRows() {
        return new ChangeSet(keyFrame, List.of(), GAP.rowFrame);
    }

    int getByteCount() {
        return keyFrame.length + rowFrame.length;
    }
}
