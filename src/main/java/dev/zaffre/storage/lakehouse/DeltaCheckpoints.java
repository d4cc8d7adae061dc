package dev.zaffre.storage.lakehouse;

import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import dev.zaffre.common.StoredObject;
import dev.zaffre.storage.file.DataFile;
import dev.zaffre.storage.object.Locations;
import dev.zaffre.storage.object.ObjectStore;
import io.delta.kernel.data.ArrayValue;
import io.delta.kernel.data.ColumnVector;
import io.delta.kernel.data.FilteredColumnarBatch;
import io.delta.kernel.data.MapValue;
import io.delta.kernel.defaults.internal.data.DefaultColumnarBatch;
import io.delta.kernel.engine.FileReadResult;
import io.delta.kernel.engine.ParquetHandler;
import io.delta.kernel.expressions.Predicate;
import io.delta.kernel.types.ArrayType;
import io.delta.kernel.types.BooleanType;
import io.delta.kernel.types.DataType;
import io.delta.kernel.types.IntegerType;
import io.delta.kernel.types.LongType;
import io.delta.kernel.types.MapType;
import io.delta.kernel.types.StringType;
import io.delta.kernel.types.StructField;
import io.delta.kernel.types.StructType;
import io.delta.kernel.utils.CloseableIterator;
import io.delta.kernel.utils.DataFileStatus;
import io.delta.kernel.utils.FileStatus;
import io.trino.memory.context.AggregatedMemoryContext;
import io.trino.parquet.AbstractParquetDataSource;
import io.trino.parquet.Column;
import io.trino.parquet.ParquetDataSourceId;
import io.trino.parquet.ParquetReaderOptions;
import io.trino.parquet.ParquetTypeUtils;
import io.trino.parquet.metadata.ParquetMetadata;
import io.trino.parquet.predicate.PredicateUtils;
import io.trino.parquet.predicate.TupleDomainParquetPredicate;
import io.trino.parquet.reader.MetadataReader;
import io.trino.parquet.reader.ParquetReader;
import io.trino.spi.block.Block;
import io.trino.spi.block.RowBlock;
import io.trino.spi.block.RunLengthEncodedBlock;
import io.trino.spi.block.SqlMap;
import io.trino.spi.connector.SourcePage;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeOperators;
import io.trino.spi.type.VarcharType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.parquet.io.MessageColumnIO;
import org.apache.parquet.schema.MessageType;
import org.joda.time.DateTimeZone;
import org.jspecify.annotations.Nullable;

/** Reads the Parquet checkpoints of a Delta log, whose columns are nested. */
record DeltaCheckpoints(ObjectStore store) implements ParquetHandler {
    private static final TypeOperators TYPE_OPERATORS = new TypeOperators();
    private static final ParquetReaderOptions OPTIONS = ParquetReaderOptions.defaultOptions();

    /** The Kernel filters the rows itself, so {@code predicate} is only a hint. */
    @Override
    public CloseableIterator<FileReadResult> readParquetFiles(
            CloseableIterator<FileStatus> files, StructType schema, Optional<Predicate> predicate) {
        return files.flatMap(file -> {
            try {
                return readFile(file, schema);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    @Override
    public CloseableIterator<DataFileStatus> writeParquetFiles(
            String directory,
            CloseableIterator<FilteredColumnarBatch> rows,
            List<io.delta.kernel.expressions.Column> columns) {
        throw DeltaEngine.createWriteError();
    }

    @Override
    public void writeParquetFileAtomically(String path, CloseableIterator<FilteredColumnarBatch> rows) {
        throw DeltaEngine.createWriteError();
    }

    /** The reader holds nothing but heap memory between two batches. */
    private CloseableIterator<FileReadResult> readFile(FileStatus file, StructType schema) throws IOException {
        String location = Locations.parseLocation(file.getPath());
        StoredObject object =
                file.getSize() > 0 ? new StoredObject(location, file.getSize(), "") : store.getObject(location);
        AbstractParquetDataSource source =
                new AbstractParquetDataSource(new ParquetDataSourceId(location), object.size(), OPTIONS) {
                    @Override
                    protected void readInternal(long position, byte[] buffer, int offset, int length) {
                        System.arraycopy(store.readRange(object, position, length), 0, buffer, offset, length);
                    }
                };
        ParquetMetadata footer = MetadataReader.readFooter(source, Optional.empty());
        MessageType fileSchema = footer.getFileMetaData().getSchema();
        MessageColumnIO columnIo = ParquetTypeUtils.getColumnIO(fileSchema, fileSchema);
        List<Column> columns = new ArrayList<>();
        for (StructField field : schema.fields()) {
            ParquetTypeUtils.constructField(
                            convertType(field.getDataType()),
                            ParquetTypeUtils.lookupColumnByName(columnIo, field.getName()))
                    .ifPresent(stored -> columns.add(new Column(field.getName(), stored)));
        }
        ParquetReader reader = new ParquetReader(
                Optional.ofNullable(footer.getFileMetaData().getCreatedBy()),
                columns,
                false,
                PredicateUtils.getFilteredRowGroups(
                        0,
                        object.size(),
                        source,
                        footer,
                        List.of(TupleDomain.all()),
                        List.of(new TupleDomainParquetPredicate(TupleDomain.all(), List.of(), DateTimeZone.UTC)),
                        ParquetTypeUtils.getDescriptors(fileSchema, fileSchema),
                        DateTimeZone.UTC,
                        1,
                        OPTIONS),
                source,
                DateTimeZone.UTC,
                AggregatedMemoryContext.newSimpleAggregatedMemoryContext(),
                OPTIONS,
                failure -> DataFile.createReadError(location, failure),
                Optional.empty(),
                Optional.empty(),
                Optional.empty());
        List<String> storedNames = columns.stream().map(Column::name).toList();
        return io.delta.kernel.internal.util.Utils.toCloseableIterator(
                new com.google.common.collect.AbstractIterator<FileReadResult>() {
                    @Override
                    protected @Nullable FileReadResult computeNext() {
                        try {
                            SourcePage page = reader.nextPage();
                            return page == null
                                    ? endOfData()
                                    : new FileReadResult(convertPage(page, storedNames, schema), file.getPath());
                        } catch (IOException e) {
                            throw new UncheckedIOException(e);
                        }
                    }
                });
    }

    private static DefaultColumnarBatch convertPage(SourcePage page, List<String> storedNames, StructType schema) {
        int rowCount = page.getPositionCount();
        return new DefaultColumnarBatch(
                rowCount,
                schema,
                schema.fields().stream()
                        .map(field -> new BlockVector(
                                field.getDataType(),
                                storedNames.contains(field.getName())
                                        ? page.getBlock(storedNames.indexOf(field.getName()))
                                        : RunLengthEncodedBlock.create(
                                                convertType(field.getDataType()), null, rowCount)))
                        .toArray(ColumnVector[]::new));
    }

    private static Type convertType(DataType type) {
        return switch (type) {
            case BooleanType _ -> io.trino.spi.type.BooleanType.BOOLEAN;
            case IntegerType _ -> io.trino.spi.type.IntegerType.INTEGER;
            case LongType _ -> BigintType.BIGINT;
            case StringType _ -> VarcharType.VARCHAR;
            case ArrayType array -> new io.trino.spi.type.ArrayType(convertType(array.getElementType()));
            case MapType map ->
                new io.trino.spi.type.MapType(
                        convertType(map.getKeyType()), convertType(map.getValueType()), TYPE_OPERATORS);
            case StructType struct ->
                RowType.from(struct.fields().stream()
                        .map(field -> RowType.field(field.getName(), convertType(field.getDataType())))
                        .toList());
            default -> throw new IllegalArgumentException("No action of a Delta log has a field of the type " + type);
        };
    }

    private static final class BlockVector implements ColumnVector {
        private final DataType type;
        private final Block block;
        private final Supplier<List<ColumnVector>> children = Suppliers.memoize(this::createChildren);

        BlockVector(DataType type, Block block) {
            this.type = type;
            this.block = block;
        }

        @Override
        public DataType getDataType() {
            return type;
        }

        @Override
        public int getSize() {
            return block.getPositionCount();
        }

        @Override
        public boolean isNullAt(int row) {
            return block.isNull(row);
        }

        @Override
        public boolean getBoolean(int row) {
            return io.trino.spi.type.BooleanType.BOOLEAN.getBoolean(block, row);
        }

        @Override
        public int getInt(int row) {
            return io.trino.spi.type.IntegerType.INTEGER.getInt(block, row);
        }

        @Override
        public long getLong(int row) {
            return BigintType.BIGINT.getLong(block, row);
        }

        @Override
        public @Nullable String getString(int row) {
            return isNullAt(row)
                    ? null
                    : VarcharType.VARCHAR.getSlice(block, row).toStringUtf8();
        }

        @Override
        public @Nullable ArrayValue getArray(int row) {
            return isNullAt(row)
                    ? null
                    : new Elements(new BlockVector(
                            ((ArrayType) type).getElementType(),
                            ((io.trino.spi.block.ArrayBlock) block.getUnderlyingValueBlock())
                                    .getArray(block.getUnderlyingValuePosition(row))));
        }

        @Override
        public @Nullable MapValue getMap(int row) {
            if (isNullAt(row)) {
                return null;
            }
            SqlMap map = ((io.trino.spi.block.MapBlock) block.getUnderlyingValueBlock())
                    .getMap(block.getUnderlyingValuePosition(row));
            return new Entries(
                    new BlockVector(
                            ((MapType) type).getKeyType(),
                            map.getRawKeyBlock().getRegion(map.getRawOffset(), map.getSize())),
                    new BlockVector(
                            ((MapType) type).getValueType(),
                            map.getRawValueBlock().getRegion(map.getRawOffset(), map.getSize())));
        }

        @Override
        public ColumnVector getChild(int index) {
            return children.get().get(index);
        }

        @Override
        public void close() {}

        private List<ColumnVector> createChildren() {
            return Streams.<StructField, Block, ColumnVector>zip(
                            ((StructType) type).fields().stream(),
                            RowBlock.getRowFieldsFromBlock(block).stream(),
                            (field, child) -> new BlockVector(field.getDataType(), child))
                    .toList();
        }
    }

    private record Elements(ColumnVector getElements) implements ArrayValue {
        @Override
        public int getSize() {
            return getElements.getSize();
        }
    }

    private record Entries(ColumnVector getKeys, ColumnVector getValues) implements MapValue {
        @Override
        public int getSize() {
            return getKeys.getSize();
        }
    }
}
