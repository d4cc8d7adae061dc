package dev.zaffre.storage.external;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.common.StoredObject;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.TableField;
import dev.zaffre.storage.conversion.EncodedSplit;
import dev.zaffre.storage.conversion.SourceSplit;
import dev.zaffre.storage.conversion.SplitStream;
import dev.zaffre.storage.file.ColumnNames;
import dev.zaffre.storage.file.DataFile;
import dev.zaffre.storage.file.FileIndex;
import dev.zaffre.storage.parquet.ChunkLocation.ByteRange;
import dev.zaffre.storage.parquet.ParquetFile;
import dev.zaffre.storage.parquet.ParquetFooter;
import dev.zaffre.storage.parquet.ParquetFooter.StoredField;
import dev.zaffre.storage.parquet.ParquetLayout;
import dev.zaffre.storage.parquet.ParquetLayout.SplitLayout;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** An open Parquet file outside the cluster, of which only the requested chunks are transferred. Its methods block. Not thread-safe. */
public final class ParquetObject implements AutoCloseable {
    /** The first request usually has the whole footer, or the whole of a small file. */
    private static final int TAIL_SIZE = 64 << 10;

    private static final byte[] MAGIC = "PAR1".getBytes(UTF_8);

    private final PartialCopy copy;
    private final String location;
    private final ParquetFooter footer;

    ParquetObject(RangeReader reader, StoredObject object, Path scratchDirectory) throws IOException {
        location = object.location();
        copy = new PartialCopy(reader, object, scratchDirectory);
        try {
            long size = object.size();
            copy.copyRanges(List.of(new ByteRange(Math.max(0, size - TAIL_SIZE), Math.min(size, TAIL_SIZE))));
            copy.assumeBytes(0, Arrays.copyOf(MAGIC, (int) Math.min(size, MAGIC.length)));
            long footerOffset = copy.parseFile(ParquetFile::findFooterOffset);
            copy.copyRanges(List.of(new ByteRange(footerOffset, size - footerOffset)));
            footer = copy.parseFile(ParquetFooter::parse);
        } catch (IOException | RuntimeException e) {
            copy.close();
            throw e;
        }
    }

    ParquetFooter getFooter() {
        return footer;
    }

    /** Transfers the chunks that {@link #openRowGroup} needs for {@code groupCount} row groups, with concurrent requests. */
    void fetchRowGroups(int firstGroupIndex, int groupCount, List<TableField> fields) throws IOException {
        List<ByteRange> ranges = new ArrayList<>();
        for (StoredField stored : listStoredFields(fields)) {
            IntStream.range(firstGroupIndex, firstGroupIndex + groupCount)
                    .forEach(groupIndex -> ranges.add(footer.locateChunk(groupIndex, stored)));
        }
        copy.copyRanges(ranges);
    }

    /** Returns the values of {@code fields} in one row group. */
    SplitStream openRowGroup(int groupIndex, List<TableField> fields) throws IOException {
        fetchRowGroups(groupIndex, 1, fields);
        List<StoredField> storedFields = listStoredFields(fields);
        List<SplitLayout> splits = copy.parseFile(content -> footer.divideRowGroup(content, groupIndex, storedFields));
        FileIndex index = new FileIndex(
                new DataFile(0, location, 0, new int[0]),
                new ParquetLayout(Lists.transform(storedFields, field -> requireNonNull(field.column())), splits),
                null,
                null);
        List<Integer> storedIndexes = new ArrayList<>();
        for (TableField field : fields) {
            storedIndexes.add(findField(field).map(storedFields::indexOf).orElse(-1));
        }
        return SplitStream.of(
                splits.size(),
                (splitIndex, memory) -> new MappedSplit(
                        location,
                        new EncodedSplit(index, splitIndex, index.listColumns(), copy, memory),
                        fields,
                        storedIndexes));
    }

    /** Passes the values of {@code fields} in each split of the file to {@code consumer}. */
    void forEachBatch(List<TableField> fields, Consumer<Batch> consumer) throws IOException {
        int groupCount = footer.listRowCounts().size();
        fetchRowGroups(0, groupCount, fields);
        for (int groupIndex = 0; groupIndex < groupCount; groupIndex++) {
            try (SplitStream splits = openRowGroup(groupIndex, fields)) {
                splits.forEachBatch(consumer);
            }
        }
    }

    /**
     * Field ids decide if both the table and the file have them. The names that stand for an id match exactly, because a table with
     * ids may have columns that differ only in letter case.
     */
    Optional<StoredField> findField(TableField field) {
        List<StoredField> stored = footer.listFields();
        if (field.id() != TableField.NO_ID && hasFieldIds()) {
            return stored.stream()
                    .filter(candidate -> Objects.equals(candidate.id(), field.id()))
                    .findFirst();
        }
        List<String> names = Lists.transform(stored, StoredField::name);
        return field.storedNames().stream()
                .flatMap(
                        name -> ColumnNames.findName(names, name)
                                .filter(found -> field.id() == TableField.NO_ID || found.equals(name))
                                .stream())
                .findFirst()
                .map(name -> stored.get(names.indexOf(name)));
    }

    boolean hasFieldIds() {
        return footer.listFields().stream().anyMatch(field -> field.id() != null);
    }

    @Override
    public void close() {
        copy.close();
    }

    private List<StoredField> listStoredFields(List<TableField> fields) throws IOException {
        Set<StoredField> storedFields = new LinkedHashSet<>();
        for (TableField field : fields) {
            StoredField stored = findField(field).orElse(null);
            if (stored != null && stored.column() == null) {
                throw new IOException("column " + stored.name() + " has an unsupported type, and not " + field.type());
            }
            if (stored != null) {
                storedFields.add(stored);
            }
        }
        return List.copyOf(storedFields);
    }

    /** For each of {@code fields}, {@code storedIndexes} has its column of {@code stored}, or -1. */
    private record MappedSplit(
            String location, SourceSplit stored, List<TableField> fields, List<Integer> storedIndexes)
            implements SourceSplit {
        @Override
        public int getRowCount() {
            return stored.getRowCount();
        }

        @Override
        public int getColumnCount() {
            return fields.size();
        }

        @Override
        public long estimateDecodedSize() {
            return stored.estimateDecodedSize()
                    + 2L * Long.BYTES * getRowCount() * (fields.size() - stored.getColumnCount());
        }

        @Override
        public Vector decodeColumn(int columnIndex, int firstRow, int rowCount, MemoryContext memory) {
            TableField field = fields.get(columnIndex);
            Type type = requireNonNull(field.type());
            if (storedIndexes.get(columnIndex) < 0) {
                Literal value = field.missingValue();
                return EncodedSplit.repeatValue(type, value == null ? null : value.getValue(), rowCount, memory);
            }
            Vector values = stored.decodeColumn(storedIndexes.get(columnIndex), firstRow, rowCount, memory);
            // The table's type decides whether bytes are text, and whether a timestamp has a zone.
            if (values.type().equals(type)
                    || (values.type().kind() == Type.Kind.VARBINARY && type.getLayout() == Layout.STRING)
                    || Set.of(Type.TIMESTAMP, Type.TIMESTAMPTZ).containsAll(List.of(values.type(), type))) {
                return new Vector(type, values.values(), values.nulls(), null);
            }
            try {
                return EncodedSplit.castValues(values, type, rowCount, memory);
            } catch (ZaffreException e) {
                throw new ZaffreException(
                        e.getCode(),
                        "Cannot read column %s of %s as %s: %s".formatted(field.name(), location, type, e.getMessage()),
                        e);
            }
        }
    }
}
