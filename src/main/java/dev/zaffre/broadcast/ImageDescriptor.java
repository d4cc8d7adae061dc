package dev.zaffre.broadcast;

import dev.zaffre.broadcast.cache.SectionOrigin;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.join.image.Image;
import dev.zaffre.plan.ColumnBounds;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Tells a worker how to get an image. It travels with each task that reads the image.
 *
 * @param keys indexes into {@code columns}
 * @param columns in the order of the image's specification
 * @param coordinator the node that created the descriptor
 * @param bounds known only for the image of a subquery
 */
public record ImageDescriptor(
        List<Integer> keys,
        List<SectionDescriptor> columns,
        SectionDescriptor index,
        NodeAddress coordinator,
        List<ColumnBounds> bounds) {
    /** The bytes of a header and a small dictionary. */
    private static final int MAX_COLUMN_OVERHEAD = 1 << 16;

    /** Returns the columns, followed by the index. */
    public List<SectionDescriptor> listSections() {
        List<SectionDescriptor> sections = new ArrayList<>(columns);
        sections.add(index);
        return sections;
    }

    /** Returns whether the image outlives its query, and has a key without duplicates. */
    public boolean hasSharedUniqueKey() {
        return index.id().shared() && index.id().index().uniqueKeys() && !keys.isEmpty();
    }

    /** Returns whether the column at {@code columnIndex} takes more than a word for each row, as strings without codes do. */
    public boolean isWideColumn(int columnIndex) {
        return columns.get(columnIndex).id().size()
                > (long) Long.BYTES * index.id().index().rowCount() + MAX_COLUMN_OVERHEAD;
    }

    /** Returns whether the values of {@code columnIndexes} are short enough to be gathered for {@code batchSize} rows at once. */
    public boolean allowsBatchSize(int batchSize, BitSet columnIndexes) {
        long rowCount = Math.max(1, index.id().index().rowCount());
        long byteCount = columnIndexes.stream()
                .mapToLong(columnIndex -> columns.get(columnIndex).id().size())
                .sum();
        return Image.limitBatchSize(batchSize, rowCount, byteCount / rowCount) == batchSize;
    }

    SectionOrigin getOrigin(SectionDescriptor section) {
        return new SectionOrigin(section.source(), coordinator);
    }

    String getImageId() {
        return index.id().imageId();
    }

    boolean isInline() {
        return index.content() != null;
    }
}
