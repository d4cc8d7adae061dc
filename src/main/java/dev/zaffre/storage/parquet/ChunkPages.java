package dev.zaffre.storage.parquet;

import dev.zaffre.storage.parquet.ChunkLocation.ByteRange;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ColumnMetaData;

/** The pages of one column of one row group, by which the row group is divided into splits. */
@SuppressWarnings("NullAway") // Every Thrift getter is nullable; a missing field is reported as a corrupt file.
final class ChunkPages {
    /** A larger page is too expensive to decompress once for each of many splits. */
    private static final int LARGE_PAGE_SIZE = 4 << 20;

    private final int codec;
    private final List<Page> dataPages = new ArrayList<>();
    private ByteRange dictionaryPage = ByteRange.EMPTY;
    private long dictionarySize;

    /** Reads the page headers and verifies the page CRCs. */
    ChunkPages(MemorySegment file, ColumnMetaData chunk, long rowCount) throws IOException {
        codec = chunk.getCodec().getValue();
        long offset = findFirstOffset(chunk);
        long pageRowCount = 0;
        while (pageRowCount < rowCount) {
            Page page = Page.read(file, offset);
            checkSize(page, chunk);
            offset = page.endOffset();
            if (page.isDictionary()) {
                dictionaryPage = new ByteRange(page.offset(), page.endOffset() - page.offset());
                dictionarySize = page.header().getUncompressed_page_size();
            } else if (page.getRowCount() > 0) {
                dataPages.add(page);
                pageRowCount += page.getRowCount();
            }
        }
        if (pageRowCount != rowCount || chunk.getNum_values() != rowCount) {
            throw new IOException("column %s has %d values in a row group of %d rows"
                    .formatted(chunk.getPath_in_schema(), chunk.getNum_values(), rowCount));
        }
    }

    static long findFirstOffset(ColumnMetaData chunk) {
        long dataOffset = chunk.getData_page_offset();
        long dictionaryOffset = chunk.getDictionary_page_offset();
        return dictionaryOffset > 0 && (dataOffset == 0 || dictionaryOffset < dataOffset)
                ? dictionaryOffset
                : dataOffset;
    }

    /** The decoder allocates the size that a page states. Small pages do not depend on a writer's total being right. */
    private static void checkSize(Page page, ColumnMetaData chunk) throws IOException {
        int size = page.header().getUncompressed_page_size();
        if (size > Math.max(LARGE_PAGE_SIZE, chunk.getTotal_uncompressed_size())) {
            throw new IOException("the page at offset %d states %d bytes, but its column chunk has %d"
                    .formatted(page.offset(), size, chunk.getTotal_uncompressed_size()));
        }
    }

    /** Returns the most rows in a large page; 0 if there is none. */
    int getLargePageRowCount() {
        return dataPages.stream()
                .filter(page -> page.header().getUncompressed_page_size() > LARGE_PAGE_SIZE)
                .mapToInt(Page::getRowCount)
                .max()
                .orElse(0);
    }

    /** Returns the location of the rows from {@code firstRow} to {@code endRow}. */
    ChunkLocation locateRows(long firstRow, long endRow) {
        int pageIndex = 0;
        long pageFirstRow = 0;
        while (pageFirstRow + dataPages.get(pageIndex).getRowCount() <= firstRow) {
            pageFirstRow += dataPages.get(pageIndex++).getRowCount();
        }
        int skippedRowCount = (int) (firstRow - pageFirstRow);
        long offset = dataPages.get(pageIndex).offset();
        long endOffset = offset;
        long uncompressedSize = dictionarySize;
        boolean dictionaryEncoded = true;
        while (pageFirstRow < endRow) {
            Page page = dataPages.get(pageIndex++);
            pageFirstRow += page.getRowCount();
            endOffset = page.endOffset();
            uncompressedSize += page.header().getUncompressed_page_size();
            dictionaryEncoded &= page.isDictionaryEncoded();
        }
        ByteRange range = new ByteRange(offset, endOffset - offset);
        return new ChunkLocation(codec, dictionaryPage, range, skippedRowCount, uncompressedSize, dictionaryEncoded);
    }
}
