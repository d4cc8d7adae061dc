package dev.zaffre.table.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.Append;
import dev.zaffre.table.load.TableAdministration.Deletion;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.testing.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An import stores the values of the files and their partition directories exactly, or refuses the file. */
class ImportValuesTest {
    private static StorageCluster cluster;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster(@TempDir Path root) {
        cluster = new StorageCluster(root);
        cluster.setSetting("storage.recovery_timeout", "100ms");
        cluster.startNodes(1);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void aLinkToAPartitionHasItsValueAndCountsOnce() throws IOException {
        writeFile("export/day=3/a.parquet", "SELECT 1 AS v");
        Files.createSymbolicLink(directory.resolve("export/latest"), Path.of("day=3"));
        Files.createSymbolicLink(
                Files.createDirectory(directory.resolve("recent")).resolve("first"), Path.of("../export/day=3"));

        addTable("export");
        assertThat(readRows()).hasToString("[[1, 3]]");
        appendFiles("export/latest");
        appendFiles("recent");
        assertThat(readRows()).hasToString("[[1, 3]]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"hour=4", "output/hour=4/batch"})
    void aLinkToAPartitionWithNestedPartitionsHasItsValue(String nestedDirectory) throws IOException {
        writeFile("export/day=3/" + nestedDirectory + "/a.parquet", "SELECT 1 AS v");
        Files.createSymbolicLink(
                Files.createDirectory(directory.resolve("recent")).resolve("latest"), Path.of("../export/day=3"));

        addTable("recent");

        assertThat(readRows()).hasToString("[[1, 3, 4]]");
    }

    @Test
    void aLinkToAnImportedLinkCountsOnce() throws IOException {
        writeFile("disk/a.parquet", "SELECT 1 AS v");
        Path source = Files.createDirectory(directory.resolve("export"));
        Files.createSymbolicLink(source.resolve("monday"), Path.of("../disk"));
        Files.createSymbolicLink(source.resolve("latest"), Path.of("monday"));

        addTable("export");

        assertThat(readRows()).hasToString("[[1]]");
    }

    /** Both links lead out of the source. Only different partition values make them different rows. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        a.parquet | day=3/out/a.parquet | b.parquet | day=3/out/a.parquet | [[1]]
        latest    | day=3               | monday    | day=3               | [[1, 3]]
        latest    | day=3/out           | monday    | day=3               | [[1, 3]]
        day=03    | day=3/out           | latest    | day=3/out           | [[1, 3]]
        day=1     | day=3/out           | day=2     | day=3/out           | [[1, 1], [1, 2]]
        """)
    void twoLinksToOneFileCountOnceForEachPartition(
            String firstLink, String firstTarget, String secondLink, String secondTarget, String expectedRows)
            throws IOException {
        writeFile("day=3/out/a.parquet", "SELECT 1 AS v");
        Path source = Files.createDirectory(directory.resolve("export"));
        Files.createSymbolicLink(source.resolve(firstLink), directory.resolve(firstTarget));
        Files.createSymbolicLink(source.resolve(secondLink), directory.resolve(secondTarget));

        addTable("export");

        assertThat(readRows()).hasToString(expectedRows);
    }

    @Test
    void aLinkIntoADeltaLakeTableIsRefused() throws IOException {
        writeFile("lake/day=1/a.parquet", "SELECT 1 AS v");
        Files.createDirectory(directory.resolve("lake/_delta_log"));
        Files.createSymbolicLink(
                Files.createDirectory(directory.resolve("recent")).resolve("day=1"), Path.of("../lake/day=1"));

        assertThatThrownBy(() -> addTable("recent")).hasMessageContaining("Delta Lake");
    }

    @ParameterizedTest
    @CsvSource({"9223372036854775807, java.lang.Long", "9223372036854775808, java.lang.String"})
    void aPartitionValueIsABigintIfItFits(String value, Class<?> expectedClass) {
        writeFile("k=" + value + "/a.parquet", "SELECT 1 AS v");
        addTable("");

        assertThat(readRows().getFirst().getLast()).isInstanceOf(expectedClass).hasToString(value);
    }

    @Test
    void aPartitionValueThatIsNotUtf8IsRefused() {
        writeFile("k=%E8/a.parquet", "SELECT 1 AS v");

        assertThatThrownBy(() -> addTable("")).hasMessageContaining("k=%E8 is not UTF-8");
        assertThatThrownBy(() -> addTable("k=%E8")).hasMessageContaining("k=%E8 is not UTF-8");
    }

    @Test
    void aPartitionColumnWidensToADecimalOf128Bits() {
        writeFile("first/y=2026/a.parquet", "SELECT range AS v FROM range(5000)");
        writeFile("second/a.parquet", "SELECT 2027.5::DECIMAL(38,18) AS y");
        addTable("first");
        appendFiles("second");

        assertThat(readRows())
                .filteredOn(row -> row.getLast().toString().equals("2026.000000000000000000"))
                .hasSize(5000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"TIMESTAMP_MS", "TIMESTAMP_NS"})
    void anInfiniteTimestampStaysInfinite(String type) {
        writeFile("a.parquet", "SELECT unnest(['infinity', '-infinity'])::" + type + " AS v");
        addTable("");
        Deletion deletion = new Deletion(getTableName(), "v = 'infinity' OR v = '-infinity'");

        assertThat(cluster.call(StorageCluster.WRITER, TableAdministration.DELETE_ROWS, deletion)
                        .deletedRowCount())
                .isEqualTo(2);
    }

    /** Nine 4-bit indexes in two padded groups become a run of seven and an unpadded group of two 16-bit ones. */
    @Test
    void theLastGroupOfDictionaryIndexesMayLackItsPadding() throws IOException {
        copyResource("unpadded-dictionary-indexes.parquet");
        addTable("");

        assertThat(readRows()).hasToString("[[0], [0], [0], [0], [0], [0], [0], [1], [2]]");
    }

    @Test
    void aColumnWithAnEmptyNameIsNamedByItsIndex() throws IOException {
        copyResource("empty-column-name.parquet");

        assertThat(SourceTable.open(directory).getColumns().getFirst().name()).isEqualTo("_c0");
    }

    /** Each case overwrites the bytes of the value. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            12.34::DECIMAL(4,2)                | d2040000   | d2040100   | DECIMAL(4,2)
            1234::SMALLINT                     | d2040000   | d2040100   | SMALLINT
            18446744073709551616::DECIMAL(20,0) | 00000001000000 | 007f0001000000 | DECIMAL(20,0)
            """)
    void aValueOutsideItsTypeIsRefused(String value, String original, String replacement, String expectedType)
            throws IOException {
        writeAlteredFile(value, original, replacement);

        assertThatThrownBy(() -> addTable("")).hasMessageContainingAll("a.parquet", "column v", expectedType);
    }

    @Test
    void aStringWithInvalidUtf8IsImported() throws IOException {
        writeAlteredFile("'caffe'", "6361666665", "63616666e8");

        addTable("");

        assertThat(readRows()).hasSize(1);
    }

    private void writeAlteredFile(String value, String original, String replacement) throws IOException {
        Path file = directory.resolve("a.parquet");
        writeFile("a.parquet", "SELECT " + value + " AS v", "COMPRESSION uncompressed");
        Files.write(
                file,
                HexFormat.of()
                        .parseHex(HexFormat.of()
                                .formatHex(Files.readAllBytes(file))
                                .replace(original, replacement)));
    }

    /** The unscaled value is 2^64 + 1, in 16 bytes. */
    @Test
    void aDecimalIsNotTruncatedToItsLowBytes() throws IOException {
        copyResource("oversized-decimal.parquet");

        assertThatThrownBy(() -> addTable("")).hasMessageContainingAll("oversized-decimal.parquet", "DECIMAL(4,2)");
    }

    @Test
    void plainBytesConflictWithAUuidColumn() {
        writeFile("first/a.parquet", "SELECT uuid() AS v");
        writeFile("second/a.parquet", "SELECT '0123456789abcdef'::BLOB AS v");
        addTable("first");

        assertThatThrownBy(() -> appendFiles("second")).hasMessageContainingAll("is UUID", "but VARBINARY");
    }

    @Test
    void uuidsCanBeAppendedToAColumnOfPlainBytes() {
        writeFile("first/a.parquet", "SELECT '0123456789abcdef'::BLOB AS v");
        writeFile("second/a.parquet", "SELECT uuid() AS v");
        addTable("first");

        appendFiles("second");

        assertThat(readRows()).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            zoned | local | [[2026-01-01T10:00:00Z], [2026-01-01T12:00:00Z]]
            local | zoned | [[2026-01-01T12:00], [2026-01-01T10:00]]
            """)
    void aTimestampColumnKeepsTheTypeOfItsFirstFile(String first, String second, String expectedRows) {
        writeFile("zoned/a.parquet", "SELECT TIMESTAMPTZ '2026-01-01 12:00:00+02' AS v");
        writeFile("local/a.parquet", "SELECT TIMESTAMP '2026-01-01 12:00:00' AS v");
        addTable(first);
        appendFiles(second);
        assertThat(readRows()).hasToString(expectedRows);
    }

    @Test
    void theTimestampLimitsOfPandasAreFinite() throws IOException {
        copyResource("nanosecond-limits.parquet");
        addTable("");
        assertThat(readRows()).hasToString("[[2262-04-11T23:47:16.854775], [1677-09-21T00:12:43.145224]]");
    }

    @Test
    void anOuterPartitionDirectoryAppliesToAnEmptiedTable() {
        writeFile("export/day=1/a.parquet", "SELECT 1 AS v");
        addTable("export");
        cluster.call(StorageCluster.WRITER, TableAdministration.DELETE_ROWS, new Deletion(getTableName(), "v = 1"));
        writeFile("export/day=6/batch/a.parquet", "SELECT 2 AS v");

        appendFiles("export/day=6/batch");

        assertThat(readRows()).hasToString("[[2, 6]]");
    }

    @Test
    void anOuterPartitionDirectoryAppliesAfterAllPartitionedFilesAreReplaced() {
        writeFile("export/day=1/a.parquet", "SELECT 1 AS v");
        writeFile("late/a.parquet", "SELECT 2 AS v, 1::BIGINT AS day");
        writeFile("export/day=6/batch/a.parquet", "SELECT 3 AS v");
        addTable("export/day=1");
        appendFiles("late");
        cluster.call(StorageCluster.WRITER, TableAdministration.DELETE_ROWS, new Deletion(getTableName(), "v = 1"));

        appendFiles("export/day=6/batch");

        assertThat(readRows()).hasToString("[[2, 1], [3, 6]]");
    }

    @Test
    void aPartitionIsARepeatOfItsOnlyFile() {
        writeFile("export/day=1/a.parquet", "SELECT 1 AS v");
        addTable("export");
        writeFile("export/day=6/a.parquet", "SELECT 2 AS v");

        appendFiles("export/day=6/a.parquet");
        appendFiles("export/day=6");

        assertThat(readRows()).hasToString("[[1, 1], [2, 6]]");
    }

    @Test
    void aLeadingUnderscoreHidesAnyFileButNoPartitionDirectory() {
        writeFile("_day=1/a.parquet", "SELECT 1 AS v");
        writeFile("_tmp_day=2.parquet", "SELECT 2 AS v");
        addTable("");

        assertThat(readRows()).hasToString("[[1, 1]]");
    }

    @Test
    void theNotATimeOfPandasIsNull() throws IOException {
        copyResource("not-a-time.parquet");
        addTable("");

        assertThat(readRows())
                .hasToString("[[null, null, null], [1970-01-01T00:00, 1970-01-01T00:00, 1970-01-01T00:00]]");
    }

    @Test
    void durationsOfDifferentUnitsConflict() {
        for (TimeUnit unit : List.of(TimeUnit.MILLISECOND, TimeUnit.NANOSECOND)) {
            byte[] schema = new Schema(List.of(Field.nullable("v", new ArrowType.Duration(unit)))).serializeAsMessage();
            writeFile(
                    unit + "/a.parquet",
                    "SELECT 5::BIGINT AS v",
                    "KV_METADATA {'ARROW:schema': '" + Base64.getEncoder().encodeToString(schema) + "'}");
        }

        assertThatThrownBy(() -> addTable("")).hasMessageContaining("unit MILLISECOND");
        addTable("MILLISECOND");
        appendFiles("MILLISECOND");
        assertThatThrownBy(() -> appendFiles("NANOSECOND")).hasMessageContaining("but NANOSECOND");
    }

    private void writeFile(String relativePath, String query, String... options) {
        DuckDb.writeParquet(directory.resolve(relativePath), query, options);
    }

    private void copyResource(String fileName) throws IOException {
        Files.copy(Path.of("src/test/resources/parquet", fileName), directory.resolve(fileName));
    }

    private void addTable(String relativePath) {
        cluster.changeTable(
                StorageCluster.WRITER, new TableChange(Action.ADD, getTableName(), createSource(relativePath)));
    }

    private void appendFiles(String relativePath) {
        cluster.call(
                StorageCluster.WRITER,
                TableAdministration.APPEND_ROWS,
                new Append(getTableName(), createSource(relativePath), null, null));
    }

    private Source createSource(String relativePath) {
        return new Source(directory.resolve(relativePath).toString(), false, 0);
    }

    private List<List<Object>> readRows() {
        return cluster.readTable(getTableName());
    }

    private String getTableName() {
        return directory.getFileName().toString();
    }
}
