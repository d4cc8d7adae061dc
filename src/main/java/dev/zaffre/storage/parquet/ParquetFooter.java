package dev.zaffre.storage.parquet;

import com.google.common.collect.Lists;
import dev.zaffre.storage.parquet.ChunkLocation.ByteRange;
import dev.zaffre.storage.parquet.ParquetLayout.SplitLayout;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/** The footer of a Parquet file of which only some column chunks are read. */
@SuppressWarnings("NullAway") // Every Thrift getter is nullable; a missing field is reported as a corrupt file.
public final class ParquetFooter {

    /**
     * A top-level column.
     *
     * @param id absent if the writer has assigned none
     * @param column absent for an unsupported type
     */
    public record StoredField(
            String name, @Nullable Integer id, @Nullable ParquetColumn column, int leafIndex) {}

    private final List<RowGroup> rowGroups;
    private final List<StoredField> fields;
    private final Map<String, String> durationUnits;
    private final boolean isFromSpark;

    private ParquetFooter(FileMetaData footer) throws IOException {
        rowGroups = ParquetFile.listRowGroups(footer);
        fields = SchemaConverter.convertSchema(footer).stream()
                .map(field -> new StoredField(field.name(), field.id(), field.column(), field.leafIndex()))
                .toList();
        durationUnits = ArrowMetadata.readDurationUnits(footer);
        isFromSpark = HybridCalendar.readUsage(footer).isFromSpark();
        ParquetFile.requireDistinctNames(Lists.transform(fields, StoredField::name));
    }

    /** {@code file} needs only its magic numbers and its footer. */
    public static ParquetFooter parse(MemorySegment file) throws IOException {
        return ParquetFile.decodeFooter(file, ParquetFooter::new);
    }

    public List<StoredField> listFields() {
        return fields;
    }

    /** Returns by name the unit of each column that was written from an Arrow duration. */
    public Map<String, String> getDurationUnits() {
        return durationUnits;
    }

    /** Returns whether the TIMESTAMP {@code column} has instants in UTC, which INT96 cannot declare. Spark uses it for nothing else. */
    public boolean hasInstants(ParquetColumn column) {
        return isFromSpark && column.format() == ParquetColumn.Format.TIMESTAMP_INT96;
    }

    /** Returns the rows of each row group that has any. The other methods count only those groups. */
    public List<Long> listRowCounts() {
        return Lists.transform(rowGroups, RowGroup::getNum_rows);
    }

    public ByteRange locateChunk(int rowGroupIndex, StoredField field) {
        ColumnMetaData chunk = getChunk(rowGroupIndex, field);
        return new ByteRange(ChunkPages.findFirstOffset(chunk), chunk.getTotal_compressed_size());
    }

    /** Verifies the page CRCs of {@code selectedFields}, whose chunks {@code file} has, and divides their row group into splits. */
    public List<SplitLayout> divideRowGroup(MemorySegment file, int rowGroupIndex, List<StoredField> selectedFields)
            throws IOException {
        RowGroup rowGroup = rowGroups.get(rowGroupIndex);
        List<ChunkPages> pages = new ArrayList<>();
        for (StoredField field : selectedFields) {
            ByteRange range = locateChunk(rowGroupIndex, field);
            // The bytes after the chunk may be absent, and would read as zeros.
            pages.add(new ChunkPages(
                    file.asSlice(0, range.offset() + range.length()),
                    getChunk(rowGroupIndex, field),
                    rowGroup.getNum_rows()));
        }
        return ParquetFile.divideRowGroup(rowGroup, pages);
    }

    private ColumnMetaData getChunk(int rowGroupIndex, StoredField field) {
        return rowGroups.get(rowGroupIndex).getColumns().get(field.leafIndex()).getMeta_data();
    }
}
