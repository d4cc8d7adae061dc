package dev.zaffre.table.write;

import dev.zaffre.common.FileChannels;
import dev.zaffre.memory.Buffer;
import dev.zaffre.plan.ExternalSlice;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.storage.conversion.ExternalStore;
import dev.zaffre.storage.file.DataFile;
import dev.zaffre.storage.file.FileIndex;
import dev.zaffre.storage.file.FileStore;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.table.load.SourceFile;
import dev.zaffre.table.load.SourceTable;
import dev.zaffre.table.metadata.FileDistribution;
import dev.zaffre.table.metadata.Lineage;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.TableProperties;
import dev.zaffre.testing.OperatorHarness;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Writes and reads segment files in one directory with the operators of a worker. */
public final class LocalSegments {
    private final WriteOperators operators;
    private final Path nodeDirectory;
    private final long memoryLimit;
    private List<SourceFile> sourceFiles = List.of();

    public LocalSegments(Path nodeDirectory) {
        this(nodeDirectory, 1 << 30);
    }

    LocalSegments(Path nodeDirectory, long memoryLimit) {
        this.nodeDirectory = nodeDirectory;
        this.memoryLimit = memoryLimit;
        operators = createOperators("worker-0", nodeDirectory, new SourceStore());
    }

    public static WriteOperators createOperators(String workerId, Path nodeDirectory, ExternalStore store) {
        try {
            StorageDirectory directory = new StorageDirectory(nodeDirectory);
            return new WriteOperators(workerId, directory, new FileStore(directory, _ -> {}, () -> {}), store);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Converts each file of {@code source} that has rows. */
    public Manifest convertTable(String name, SourceTable source, String... clusteringKey) {
        sourceFiles = source.getFiles();
        WriteTarget target = WriteTarget.forNewTable(
                name, TableProperties.NONE.withClusteringKey(List.of(clusteringKey)), 1, Set.of());
        WriteSteps steps = new WriteSteps(target, RowFilter.keepAllRows(source.getColumns()), 0);
        List<WriteResult> results = new ArrayList<>();
        for (int number = 0; number < sourceFiles.size(); number++) {
            FileIndex index = sourceFiles.get(number).index();
            List<Integer> rowCounts = IntStream.range(0, index.getSplitCount())
                    .mapToObj(index::getRowCount)
                    .toList();
            if (!rowCounts.isEmpty()) {
                ExternalSlice slice = new ExternalSlice(Integer.toString(number), 0, rowCounts.size());
                InputSlice input =
                        new InputSlice.External(null, slice, index.file().name(), rowCounts, Lineage.NONE, List.of());
                results.addAll(WriteResult.decodeRows(runChain(steps.writeSlices(List.of(input), false))));
            }
        }
        ColumnEstimates estimates = new ColumnEstimates(source.getColumns());
        results.forEach(estimates::addResult);
        return estimates.createManifest(
                target,
                List.copyOf(source.getTypesByName().keySet()),
                WriteResult.listEntries(results, _ -> FileDistribution.NONE));
    }

    public List<List<Object>> readRows(Manifest table) {
        List<Long> fileIds =
                table.entries().stream().map(Manifest.Entry::fileId).toList();
        return runChain(new PlanNode.FileScan(
                fileIds, Manifest.listStoredColumns(table.schema().columns())));
    }

    private List<List<Object>> runChain(PlanNode root) {
        try (OperatorHarness harness = new OperatorHarness(1000, memoryLimit, nodeDirectory)) {
            return SingleTaskExecutor.runChain(root, operators, harness);
        }
    }

    /** A location is an index into {@link #sourceFiles}. */
    private final class SourceStore implements ExternalStore {
        @Override
        public FileIndex readIndex(ExternalSlice slice) {
            return sourceFiles.get(Integer.parseInt(slice.location())).index();
        }

        @Override
        public void readRange(String location, long offset, Buffer target) {
            try (FileChannel channel =
                    FileChannel.open(sourceFiles.get(Integer.parseInt(location)).path())) {
                FileChannels.readFully(channel, offset, target.asByteBuffer());
            } catch (IOException e) {
                throw DataFile.createReadError(location, e);
            }
        }
    }
}
