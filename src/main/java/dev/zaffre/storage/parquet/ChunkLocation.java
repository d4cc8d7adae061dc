package dev.zaffre.storage.parquet;

/**
 * The pages that hold one column of one split, so that a scan reads no footer.
 *
 * @param codec the Parquet number of the compression codec
 * @param dictionaryPage empty if the column has none
 * @param skippedRowCount the rows of the first data page that belong to earlier splits
 * @param uncompressedSize the bytes of all the pages after decompression
 * @param dictionaryEncoded whether every data page refers to the dictionary page
 */
public record ChunkLocation(
        int codec,
        ByteRange dictionaryPage,
        ByteRange dataPages,
        int skippedRowCount,
        long uncompressedSize,
        boolean dictionaryEncoded) {

    /** A range of a file. */
    public record ByteRange(long offset, long length) {
        static final ByteRange EMPTY = new ByteRange(0, 0);
    }
}
