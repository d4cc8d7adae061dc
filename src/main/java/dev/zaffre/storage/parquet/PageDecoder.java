package dev.zaffre.storage.parquet;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Strings;
import dev.zaffre.columnar.Vector;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.ByteArena;
import dev.zaffre.memory.MemoryContext;
import io.airlift.slice.Slice;
import io.trino.parquet.reader.flat.FlatDefinitionLevelDecoder;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.jspecify.annotations.Nullable;

/** The {@link ChunkDecoder} on the value decoders of trino-parquet. */
final class PageDecoder implements ChunkDecoder {
    /** The temporary arrays of a piece stay in the L2 cache. */
    private static final int PIECE_ROW_COUNT = 4096;

    private final ParquetColumn column;
    private final ChunkLocation location;
    private final int rowCount;
    private final Pages pages;
    private final MemoryContext memory;
    private final MemoryContext stringMemory;
    private final PageDecompressor decompressor;
    private final WordReaders readers;
    private final long[] validityBits = new long[PIECE_ROW_COUNT / Long.SIZE];

    private @Nullable Dictionary dictionary;
    private int wordCount;
    private long[] dictionaryEntries = {};
    private long[] words = {};
    private Buffer values = Buffer.EMPTY;
    private @Nullable Buffer nulls;
    private int nextRow;
    private long minimum = Long.MAX_VALUE;
    private long maximum = Long.MIN_VALUE;

    private long nextPageOffset;
    /** Absent for a required column. */
    private @Nullable FlatDefinitionLevelDecoder levels;

    private int remainingPageRowCount;
    private @Nullable Page page;
    private @Nullable Slice pageValues;
    private @Nullable WordReader pageReader;

    PageDecoder(
            ParquetColumn column,
            ChunkLocation location,
            int rowCount,
            Pages pages,
            @Nullable Dictionary dictionary,
            MemoryContext memory) {
        this.column = column;
        this.location = location;
        this.rowCount = rowCount;
        this.pages = pages;
        this.dictionary = location.dictionaryEncoded() ? dictionary : null;
        this.memory = memory;
        wordCount = column.type().getLayout().getWordCount();
        decompressor = new PageDecompressor(requireNonNull(CompressionCodec.findByValue(location.codec())));
        stringMemory = memory.createChild();
        readers = new WordReaders(column, new ByteArena(stringMemory));
    }

    @Override
    public @Nullable DecodedChunk decodePiece() throws IOException {
        if (nextRow == 0) {
            start();
        }
        while (remainingPageRowCount == 0) {
            openNextPage();
        }
        int count = Math.min(PIECE_ROW_COUNT, Math.min(remainingPageRowCount, rowCount - nextRow));
        Arrays.fill(validityBits, 0);
        int valueCount = levels == null ? count : levels.readNext(validityBits, 0, count);
        if (valueCount > 0) {
            getPageReader().read(words, valueCount);
            extendBounds(valueCount);
        }
        if (valueCount < count) {
            insertNulls(valueCount, count);
        }
        MemorySegment.copy(
                words, 0, values.asSegment(), JAVA_LONG_UNALIGNED, 8L * wordCount * nextRow, wordCount * count);
        nextRow += count;
        remainingPageRowCount -= count;
        if (nextRow < rowCount) {
            return null;
        }
        Vector vector = new Vector(column.type(), values, nulls, dictionary);
        boolean hasNullCode = dictionary != null && nulls != null;
        return new DecodedChunk(vector, hasNullCode ? 0 : minimum, hasNullCode ? Math.max(0, maximum) : maximum);
    }

    private void extendBounds(int valueCount) {
        long low = minimum;
        long high = maximum;
        for (int index = 0; index < valueCount; index++) {
            low = Math.min(low, words[index]);
            high = Math.max(high, words[index]);
        }
        minimum = low;
        maximum = high;
    }

    private void start() throws IOException {
        if (pages.dictionaryPage().byteSize() > 0) {
            readDictionaryPage();
        }
        if (dictionary != null && !replaceEntriesByCodes(dictionary)) {
            dictionary = null;
        }
        words = new long[wordCount * Math.min(rowCount, PIECE_ROW_COUNT)];
        values = memory.allocate(8L * wordCount * rowCount);
        if (location.skippedRowCount() > 0) {
            openNextPage();
            int valueCount = levels == null ? location.skippedRowCount() : levels.skip(location.skippedRowCount());
            if (valueCount > 0) {
                getPageReader().skip(valueCount);
            }
            remainingPageRowCount -= location.skippedRowCount();
        }
    }

    private void readDictionaryPage() throws IOException {
        Page dictionaryPage = Page.read(pages.dictionaryPage(), 0);
        Slice data = decompressor.decompress(dictionaryPage);
        int entryCount = dictionaryPage.getDictionaryEntryCount();
        if (entryCount > data.length() + 1) {
            throw new IOException("a dictionary page of " + data.length() + " bytes states " + entryCount + " values");
        }
        dictionaryEntries = new long[wordCount * entryCount];
        if (entryCount > 0) {
            readers.createReader(Encoding.PLAIN, data).read(dictionaryEntries, entryCount);
        }
    }

    private boolean replaceEntriesByCodes(Dictionary target) {
        long[] codes = new long[dictionaryEntries.length / 2];
        for (int index = 0; index < codes.length; index++) {
            codes[index] = target.intern(dictionaryEntries[2 * index], (int) dictionaryEntries[2 * index + 1]);
            if (codes[index] == Dictionary.FULL) {
                return false;
            }
        }
        dictionaryEntries = codes;
        wordCount = 1;
        stringMemory.close();
        return true;
    }

    private void openNextPage() throws IOException {
        Page nextPage = Page.read(pages.dataPages(), nextPageOffset);
        nextPageOffset = nextPage.endOffset();
        remainingPageRowCount = nextPage.getRowCount();
        if (remainingPageRowCount == 0) {
            return;
        }
        Slice data = decompressor.decompress(nextPage);
        int levelsOffset = nextPage.getRepetitionLevelsSize();
        int levelsLength = nextPage.getDefinitionLevelsSize();
        if (!nextPage.isVersion2() && column.optional()) {
            nextPage.checkLevelEncoding();
            levelsOffset = Integer.BYTES;
            levelsLength = data.getInt(0);
        }
        if (column.optional()) {
            levels = FlatDefinitionLevelDecoder.getFlatDefinitionLevelDecoder(1, WordReaders.VECTORIZED);
            levels.init(data.slice(levelsOffset, levelsLength));
        }
        page = nextPage;
        pageValues = data.slice(levelsOffset + levelsLength, data.length() - levelsOffset - levelsLength);
        pageReader = null;
    }

    /** Creates the reader on first use, because a page of NULLs may lack even the header of its values. */
    private WordReader getPageReader() {
        if (pageReader == null) {
            Slice data = requireNonNull(pageValues);
            pageReader = requireNonNull(page).isDictionaryEncoded()
                    ? readers.createDictionaryReader(data, dictionaryEntries, wordCount)
                    : readers.createReader(page.getEncoding(), data);
        }
        return pageReader;
    }

    private void insertNulls(int valueCount, int count) {
        if (nulls == null) {
            nulls = memory.allocateZeroed(rowCount);
        }
        Buffer pieceNulls = nulls.slice(nextRow, count);
        for (int row = 0; row < count; row++) {
            pieceNulls.setByte(row, (byte) (~validityBits[row >> 6] >>> row & 1));
        }
        boolean isFlatString = column.type().getLayout() == Layout.STRING && dictionary == null;
        for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
            spreadWords(wordIndex, isFlatString && wordIndex == 0 ? Strings.EMPTY_ADDRESS : 0, valueCount, count);
        }
    }

    /** Moves one word of each value to the value's row, in place and without branches. */
    private void spreadWords(int wordIndex, long nullWord, int valueCount, int count) {
        int valueIndex = valueCount;
        for (int row = count - 1; row >= 0; row--) {
            long validMask = -(validityBits[row >> 6] >>> row & 1);
            valueIndex += (int) validMask;
            words[row * wordCount + wordIndex] =
                    (words[valueIndex * wordCount + wordIndex] & validMask) | (nullWord & ~validMask);
        }
    }
}
