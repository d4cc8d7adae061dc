package dev.zaffre.table.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Ints;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.storage.parquet.ParquetFile;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.load.SourceTable;
import dev.zaffre.table.load.TableAdministration.Action;
import dev.zaffre.table.load.TableAdministration.Source;
import dev.zaffre.table.load.TableAdministration.TableChange;
import dev.zaffre.table.load.TableAdministration.TableSummary;
import dev.zaffre.testing.DuckDb;
import dev.zaffre.testing.ZaffreCommand;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class WideTableTest {
    private static final int FILE_COUNT = 24;
    private static final int ROW_GROUP_COUNT = 100;
    private static final int COLUMN_COUNT = 100;
    private static final String VALUE = "x".repeat(48);

    @TempDir
    Path directory;

    /** The indexes of the table take about 100 MB, and so would a sample of all its splits. */
    @Test
    void importsAndScansTableWhoseIndexesExceedHeap() throws Exception {
        Path table = Files.createDirectories(directory.resolve("data/wide"));
        byte[] content = createFileContent(ROW_GROUP_COUNT);
        for (int index = 0; index < FILE_COUNT; index++) {
            Files.write(table.resolve(index + ".parquet"), content);
        }
        Files.write(directory.resolve("large_footer.parquet"), createFileContent(4 * ROW_GROUP_COUNT));

        ZaffreCommand.runProgram(
                        List.of(
                                Path.of(System.getProperty("java.home"), "bin", "java")
                                        .toString(),
                                "@bin/jvm.options",
                                "@bin/node-jvm.options",
                                "-Xmx96m",
                                "-XX:ActiveProcessorCount=4",
                                "-cp",
                                System.getProperty("java.class.path"),
                                SmallHeapCluster.class.getName(),
                                directory.toString()),
                        Map.of())
                .assertSuccess();
    }

    @Test
    void storesFileWithManyChunksAsSeveral() throws IOException {
        Path file = Files.write(directory.resolve("wide.parquet"), createFileContent(400));

        try (StorageCluster cluster = new StorageCluster(directory)) {
            cluster.startNodes(1);
            TableSummary table = cluster.changeTable(
                            StorageCluster.WRITER,
                            new TableChange(Action.ADD, "wide", new Source(file.toString(), false, 1)))
                    .tables()
                    .getFirst();

            assertThat(table.fileCount()).isEqualTo(3);
            assertThat(table.rowCount()).isEqualTo(400);
        }
    }

    @Test
    void dividesRowGroupByDecodedSize() {
        Path file = directory.resolve("flags.parquet");
        DuckDb.writeParquet(file, selectColumns("false") + " FROM range(200000)", "ROW_GROUP_SIZE 262144");

        // The 20,000,000 values take 160 MB as words.
        assertThat(SourceTable.open(file).getSplitCount()).isEqualTo(3);
    }

    private static String selectColumns(String value) {
        return IntStream.range(0, COLUMN_COUNT)
                .mapToObj(index -> value + " AS column_" + index)
                .collect(Collectors.joining(", ", "SELECT ", ""));
    }

    /** Returns a Parquet file whose row groups all refer to the pages of the same row. */
    private byte[] createFileContent(int rowGroupCount) throws IOException {
        Path template = directory.resolve("template.parquet");
        DuckDb.writeParquet(template, selectColumns("'" + VALUE + "'"));
        byte[] bytes = Files.readAllBytes(template);
        int footerOffset = (int) ParquetFile.findFooterOffset(MemorySegment.ofArray(bytes));
        FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(bytes, footerOffset, bytes.length));
        footer.setRow_groups(
                Collections.nCopies(rowGroupCount, footer.getRow_groups().getFirst()));
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.write(bytes, 0, footerOffset);
        Util.writeFileMetaData(footer.setNum_rows(rowGroupCount), output);
        output.write(Ints.toByteArray(Integer.reverseBytes(output.size() - footerOffset)));
        output.write(bytes, 0, 4);
        return output.toByteArray();
    }

    /** Runs in a process of its own. */
    static final class SmallHeapCluster {
        private SmallHeapCluster() {}

        static void main(String[] arguments) throws IOException {
            Path root = Path.of(arguments[0]);
            try (StorageCluster cluster = new StorageCluster(root)) {
                cluster.importTables(1, 1);
                cluster.startNodes(1);
                try (TableSnapshot snapshot = cluster.getWriter().pinTables()) {
                    checkScans(cluster, snapshot);
                }
            }
            assertThatThrownBy(() -> SourceTable.open(root.resolve("large_footer.parquet")))
                    .hasMessageContaining("its footer has");
        }

        private static void checkScans(StorageCluster cluster, TableSnapshot snapshot) throws IOException {
            Expression filter = new Call(
                    ScalarFunction.EQUAL,
                    List.of(new ColumnReference(0, Type.VARCHAR), Literal.of(Type.VARCHAR, VALUE)),
                    Type.BOOLEAN);
            PlanNode.Scan all = StorageCluster.createScan(snapshot, "wide", null);
            PlanNode.Scan scan =
                    new PlanNode.Scan("wide", all.tableVersion(), all.columns().subList(0, 2), filter, List.of(1));
            List<Split> splits = cluster.getWorker("worker-0").storage().pruneSplits(snapshot.listSplits(scan), scan);
            assertThat(cluster.runScan("worker-0", scan, splits, 4096))
                    .hasSize(FILE_COUNT * ROW_GROUP_COUNT)
                    .containsOnly(List.of(VALUE));

            long evictedFileId = splits.getFirst().fileId();
            Files.delete(new StorageDirectory(cluster.getNodeDirectory("worker-0"))
                    .resolve(StorageDirectory.getIndexName(evictedFileId)));
            assertThatThrownBy(() -> cluster.runScan("worker-0", scan, splits.subList(0, 1), 4096))
                    .hasMessageContaining("is missing or damaged");
            assertThat(cluster.getWriter().getHolders(evictedFileId)).isEmpty();
        }
    }
}
