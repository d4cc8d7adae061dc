package dev.zaffre.join.filter;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.rows.ScratchArrays;
import dev.zaffre.join.filter.FilterHeader.Kind;
import dev.zaffre.join.image.KeyFilter;
import dev.zaffre.join.image.KeyIndex;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.plan.PlanNode.BuildRuntimeFilter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs {@link BuildRuntimeFilter}. Unless the plan fixes the size, it keeps a word for each key, and then chooses the form. */
public final class FilterBuildOperator implements Operator {
    /** One task takes about 0.2 s for this many keys. */
    private static final int MAX_KEPT_KEY_COUNT = 1 << 25;

    /** A filter of this many words travels inside its descriptor, so a smaller one saves nothing. */
    private static final int SMALL_WORD_COUNT = 5_000;

    /** A bitmap is exact, needs no hash and is read sequentially for sorted keys, so it may be this many times larger. */
    private static final int MAX_BITMAP_SIZE_RATIO = 6;

    private final BuildRuntimeFilter node;
    private final List<Type> keyTypes;
    private final boolean hasExactKey;
    private final MemoryContext memory;
    private final BatchBuilder output;
    private final long[] minimums;
    private final long[] maximums;

    /** The keys of each batch if they are exact, and otherwise their hashes. */
    private final Deque<Buffer> keptWords = new ArrayDeque<>();

    private long keyCount;
    private long[] hashes = {};
    private int[] rows = {};
    private @Nullable FilterPages pages;
    private boolean isInputFinished;
    private boolean isFinished;
    private int nextPageIndex;

    public FilterBuildOperator(BuildRuntimeFilter node, OperatorContext context) {
        this.node = node;
        keyTypes = node.input().getOutputTypes();
        hasExactKey = KeyIndex.isExact(keyTypes);
        memory = context.getMemory();
        output = new BatchBuilder(node.getOutputTypes(), memory);
        minimums = new long[keyTypes.size()];
        maximums = new long[keyTypes.size()];
        Arrays.fill(minimums, Long.MAX_VALUE);
        Arrays.fill(maximums, Long.MIN_VALUE);
        pages = node.isPartitioned() ? createPages(Kind.BLOOM, node.maxWordCount()) : null;
    }

    @Override
    public boolean needsInput() {
        return !isInputFinished;
    }

    @Override
    public void addInput(Batch batch) {
        rows = ScratchArrays.ensureLength(rows, batch.rowCount());
        Arrays.setAll(rows, row -> row);
        int count = FilterProbe.removeNullKeys(batch, rows, batch.rowCount());
        for (int keyIndex = 0; keyIndex < keyTypes.size(); keyIndex++) {
            if (keyTypes.get(keyIndex).getLayout() == Layout.LONG) {
                widenBounds(keyIndex, batch.getColumn(keyIndex), count);
            }
        }
        keyCount += count;
        if (pages == null && (keyCount > MAX_KEPT_KEY_COUNT || !memory.canGrow(2L * Long.BYTES * count))) {
            discardKeys();
        }
        if (pages == null) {
            keepWords(batch, count);
        } else if (pages.getHeader().kind() == Kind.BLOOM) {
            hashes = FilterProbe.hashKeys(batch, hashes);
            for (int index = 0; index < count; index++) {
                pages.addToBloomFilter(hashes[rows[index]]);
            }
        }
    }

    @Override
    public void finishInput() {
        isInputFinished = true;
    }

    @Override
    public @Nullable Batch getOutput() {
        if (!isInputFinished) {
            return null;
        }
        FilterPages filter = pages == null ? chooseForm() : pages;
        pages = filter;
        if (!keptWords.isEmpty()) {
            insertWords(keptWords.getFirst(), filter);
            memory.free(keptWords.removeFirst());
            return null;
        }
        output.reset();
        while (nextPageIndex < filter.getPageCount()
                && filter.getPage(nextPageIndex).size() == 0) {
            nextPageIndex++;
        }
        if (nextPageIndex < filter.getPageCount()) {
            Buffer page = filter.getPage(nextPageIndex);
            long offset = (long) Long.BYTES * FilterHeader.PAGE_WORD_COUNT * nextPageIndex++;
            appendRow(null, offset, NativeMemory.toArray(page.address(), (int) page.size()));
        } else if (nextPageIndex++ == filter.getPageCount()) {
            appendRow(minimums, FilterHeader.OFFSET, filter.getHeader().encodeHeader());
        } else {
            appendRow(maximums, FilterHeader.OFFSET, filter.getHeader().encodeHeader());
            isFinished = true;
        }
        return output.build(Batch.NO_SOURCE);
    }

    @Override
    public boolean isFinished() {
        return isFinished;
    }

    private void widenBounds(int keyIndex, Vector keys, int count) {
        long minimum = minimums[keyIndex];
        long maximum = maximums[keyIndex];
        for (int index = 0; index < count; index++) {
            long key = keys.getLong(rows[index]);
            minimum = Math.min(minimum, key);
            maximum = Math.max(maximum, key);
        }
        minimums[keyIndex] = minimum;
        maximums[keyIndex] = maximum;
    }

    private void keepWords(Batch batch, int count) {
        if (count == 0) {
            return;
        }
        Buffer words = memory.allocate((long) Long.BYTES * count);
        keptWords.add(words);
        Vector keys = batch.getColumn(0);
        hashes = hasExactKey ? hashes : FilterProbe.hashKeys(batch, hashes);
        for (int index = 0; index < count; index++) {
            words.setLong(index, hasExactKey ? keys.getLong(rows[index]) : hashes[rows[index]]);
        }
    }

    /** Makes the filter pass every key. */
    private FilterPages discardKeys() {
        keptWords.forEach(memory::free);
        keptWords.clear();
        pages = createPages(Kind.UNBOUNDED, 0);
        return pages;
    }

    private FilterPages chooseForm() {
        long bloomWordCount = Math.max(keyCount / KeyFilter.KEYS_PER_BLOCK, Math.clamp(keyCount, 1, SMALL_WORD_COUNT));
        long bitmapWordCount = keyCount == 0 ? 1 : ((maximums[0] - minimums[0]) >>> 6) + 2;
        long maxBitmapWordCount =
                Math.max(SMALL_WORD_COUNT, MAX_BITMAP_SIZE_RATIO * keyCount / KeyFilter.KEYS_PER_BLOCK);
        boolean isBitmap = hasExactKey && bitmapWordCount <= Math.min(maxBitmapWordCount, node.maxWordCount());
        int wordCount = (int) (isBitmap ? bitmapWordCount : Math.min(bloomWordCount, node.maxWordCount()));
        return (isBitmap || keyCount <= (long) BuildRuntimeFilter.MAX_KEYS_PER_WORD * wordCount)
                        && memory.canGrow((long) Long.BYTES * wordCount)
                ? createPages(isBitmap ? Kind.BITMAP : Kind.BLOOM, wordCount)
                : discardKeys();
    }

    private FilterPages createPages(Kind kind, int wordCount) {
        long firstKey = kind == Kind.BITMAP ? minimums[0] : 0;
        return new FilterPages(new FilterHeader(kind, firstKey, wordCount, node.isDroppable()), memory);
    }

    private void insertWords(Buffer words, FilterPages filter) {
        boolean isBitmap = filter.getHeader().kind() == Kind.BITMAP;
        int count = (int) (words.size() / Long.BYTES);
        for (int index = 0; index < count; index++) {
            long word = words.getLong(index);
            if (isBitmap) {
                filter.addToBitmap(word);
            } else {
                filter.addToBloomFilter(hasExactKey ? Hashing.mix(word) : word);
            }
        }
    }

    private void appendRow(long @Nullable [] bounds, long offset, byte[] bytes) {
        List<@Nullable Object> row = new ArrayList<>();
        for (Type type : keyTypes) {
            boolean isBounded = keyCount > 0 && type.getLayout() == Layout.LONG;
            row.add(bounds != null && isBounded ? JavaValues.fromLong(type, bounds[row.size()]) : null);
        }
        row.add(offset);
        row.add(bytes);
        output.appendJavaRow(row);
    }
}
