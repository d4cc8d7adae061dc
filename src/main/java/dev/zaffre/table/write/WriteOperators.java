package dev.zaffre.table.write;

import com.google.common.collect.Iterators;
import dev.zaffre.columnar.Column;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.storage.conversion.EncodedSplit;
import dev.zaffre.storage.conversion.ExternalStore;
import dev.zaffre.storage.conversion.FileReadOperator;
import dev.zaffre.storage.conversion.SplitStream;
import dev.zaffre.storage.conversion.VerifyingSource;
import dev.zaffre.storage.file.DataFile;
import dev.zaffre.storage.file.FileIndex;
import dev.zaffre.storage.file.FileStore;
import dev.zaffre.storage.file.LocalFile;
import dev.zaffre.storage.file.StorageDirectory;
import java.util.List;

/** Creates the operators with which one worker reads and stores the files of a write. */
public record WriteOperators(
        String workerId, StorageDirectory directory, FileStore files, ExternalStore externalStore) {
    /** Returns the factory of an ExternalScan, a FileScan or a TableWrite. */
    public OperatorFactory createFactory(PlanNode step) {
        return switch (step) {
            case PlanNode.ExternalScan scan ->
                context -> new FileReadOperator(
                        Iterators.transform(
                                scan.slices().iterator(), slice -> externalStore.openSlice(slice, scan.columns())),
                        context);
            case PlanNode.FileScan scan ->
                context -> new FileReadOperator(
                        Iterators.transform(scan.fileIds().iterator(), fileId -> openCopy(fileId, scan.columns())),
                        context);
            case PlanNode.TableWrite write ->
                context -> new TableWriteOperator(
                        write, new FileOutput(workerId, directory, files, write.spec(), context.getMemory()), context);
            default ->
                throw new IllegalArgumentException(step.getClass().getSimpleName() + " is not a step of a write");
        };
    }

    private SplitStream openCopy(long fileId, List<Column> columns) {
        LocalFile file = files.getFile(fileId);
        FileIndex index = file.getIndex();
        return SplitStream.of(index.getSplitCount(), (splitIndex, memory) -> {
            try {
                // The chunks of a segment file have checksums of their own.
                return file.read(source -> new EncodedSplit(
                        index,
                        splitIndex,
                        columns,
                        index.segment() != null ? source : new VerifyingSource(index.file(), source),
                        memory));
            } catch (RuntimeException e) {
                throw DataFile.createReadError(index.file().name(), e);
            }
        });
    }
}
