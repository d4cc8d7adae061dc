package dev.zaffre.lookup;

import com.google.common.collect.Lists;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Dictionary;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.lookup.CopyProtocol.CodeField;
import dev.zaffre.lookup.CopyProtocol.Entries;
import dev.zaffre.lookup.CopyProtocol.KnownCodes;
import dev.zaffre.lookup.change.Frames;
import dev.zaffre.lookup.table.CodedRows;
import dev.zaffre.lookup.table.RowHeader;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.NativeMemory;
import dev.zaffre.transport.Payloads;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/** Translates the {@link Entries} of one other worker into the codes of a cache. Not thread-safe. */
final class EntryDecoder {
    /** The code of a string that has none here. */
    private static final int NO_CODE = -1;

    private final RowCache cache;
    /** For each column, the code here of each code of the sender. The first is that of NULL, and a column of numbers has no other. */
    private final List<int[]> codeMaps;

    private long senderCacheId;

    EntryDecoder(RowCache cache) {
        this.cache = cache;
        codeMaps = new ArrayList<>(
                Collections.nCopies(cache.getProjection().columns().size(), new int[1]));
    }

    KnownCodes getKnownCodes() {
        return new KnownCodes(senderCacheId, List.copyOf(Lists.transform(codeMaps, codes -> codes.length - 1)));
    }

    /** The result is valid until the next call, and until {@code memory} closes. */
    CopiedRows decodeEntries(Entries entries, ByteBuf payload, MemoryContext memory) {
        addStrings(entries, memory);
        Batch batch = Frames.decodeBatch(
                Payloads.asSegment(payload), List.of(cache.getProjection().keyType(), Type.BIGINT), memory);
        return new CopiedRows(
                batch.getColumn(0), wrapWords(entries, batch.getColumn(1).values()), entries.cacheTtlNanos());
    }

    private void addStrings(Entries entries, MemoryContext memory) {
        if (entries.cacheId() != senderCacheId) {
            Collections.fill(codeMaps, new int[1]);
            senderCacheId = entries.cacheId();
        }
        for (int columnIndex = 0; columnIndex < codeMaps.size(); columnIndex++) {
            CodeField field = entries.fields().get(columnIndex);
            if (field.stringFrame().length > 0) {
                Batch strings = Frames.decodeBatch(field.stringFrame(), List.of(Type.VARBINARY), memory);
                codeMaps.set(columnIndex, extendCodeMap(columnIndex, field.firstCode(), strings));
            }
        }
    }

    private CodedRows wrapWords(Entries entries, Buffer words) {
        return new CodedRows() {
            @Override
            public int getRowCount() {
                return entries.rowCount();
            }

            @Override
            public void readStates(long[] states) {
                for (int row = 0; row < entries.rowCount(); row++) {
                    states[row] = RowHeader.getState(NativeMemory.getLong(words.address() + 8L * row));
                }
            }

            @Override
            public long readCodes(int columnIndex, long[] codes) {
                List<CodeField> fields = entries.fields();
                int shift = Entries.STATE_BIT_COUNT
                        + fields.stream()
                                .limit(columnIndex)
                                .mapToInt(CodeField::width)
                                .sum();
                long mask = (1L << fields.get(columnIndex).width()) - 1;
                long usedBits = extractCodes(words.address(), entries.rowCount(), shift, mask, codes);
                return cache.getProjection().columns().get(columnIndex).type().getLayout() == Layout.STRING
                        ? translateCodes(codeMaps.get(columnIndex), entries.rowCount(), codes)
                        : usedBits;
            }
        };
    }

    private int[] extendCodeMap(int columnIndex, int firstCode, Batch strings) {
        // The map is shorter if an earlier response came from another cache of the sender.
        Objects.checkIndex(firstCode, codeMaps.get(columnIndex).length);
        int[] codeMap = Arrays.copyOf(codeMaps.get(columnIndex), 1 + firstCode + strings.rowCount());
        Vector column = strings.getColumn(0);
        for (int row = 0; row < strings.rowCount(); row++) {
            int code = cache.getFormat()
                    .internString(columnIndex, column.getStringAddress(row), column.getStringLength(row));
            codeMap[1 + firstCode + row] = code == Dictionary.FULL ? NO_CODE : 1 + code;
        }
        return codeMap;
    }

    private static long extractCodes(long words, int count, int shift, long mask, long[] codes) {
        long usedBits = 0;
        for (int row = 0; row < count; row++) {
            codes[row] = (NativeMemory.getLong(words + 8L * row) >>> shift) & mask;
            usedBits |= codes[row];
        }
        return usedBits;
    }

    private static long translateCodes(int[] codeMap, int count, long[] codes) {
        long usedBits = 0;
        for (int row = 0; row < count; row++) {
            codes[row] = codeMap[(int) codes[row]];
            usedBits |= codes[row];
        }
        return usedBits;
    }
}
