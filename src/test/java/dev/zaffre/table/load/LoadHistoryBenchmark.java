package dev.zaffre.table.load;

import com.google.common.collect.Maps;
import dev.zaffre.storage.file.ContentHash;
import dev.zaffre.table.metadata.LoadHistory;
import dev.zaffre.table.metadata.Manifest;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/** Prints what the load history costs an append as a table grows to two million source files. The blobs are in memory. */
public final class LoadHistoryBenchmark {
    private static final int APPEND_COUNT = 41;

    private final Random random = new Random(1);
    private final Map<String, byte[]> blobs = new HashMap<>();
    private LoadHistory history = LoadHistory.EMPTY;
    private long readBytes;
    private long writtenBytes;

    void main() throws IOException {
        for (int sourceCount : List.of(1_000, 200_000, 2_000_000)) {
            while (history.sourceCount() < sourceCount) {
                appendFiles(createFiles(Math.min(100_000, sourceCount - history.sourceCount())));
                blobs.keySet().retainAll(Set.copyOf(history.listBlobIds()));
            }
            System.out.printf(
                    "%,d files: %,d blobs, %,d bytes%n",
                    sourceCount,
                    blobs.size(),
                    blobs.values().stream().mapToLong(blob -> blob.length).sum());
            measureAppends(1);
            measureAppends(2_400);
        }
    }

    private void measureAppends(int fileCount) throws IOException {
        readBytes = 0;
        writtenBytes = 0;
        double[] millis = new double[APPEND_COUNT];
        for (int index = 0; index < APPEND_COUNT; index++) {
            List<DescribedFile> files = createFiles(fileCount);
            long startNanos = System.nanoTime();
            appendFiles(files);
            millis[index] = (double) (System.nanoTime() - startNanos) / 1e6;
        }
        Arrays.sort(millis);
        System.out.printf(
                "  append of %,d: median %.1f ms, maximum %.1f ms; on average %,d bytes read and %,d written%n",
                fileCount,
                millis[APPEND_COUNT / 2],
                millis[APPEND_COUNT - 1],
                readBytes / APPEND_COUNT,
                writtenBytes / APPEND_COUNT);
    }

    private void appendFiles(List<DescribedFile> files) throws IOException {
        LoadedFiles loaded =
                new LoadedFiles(Manifest.ofFailure("sales", "").withLoadHistory(history), Map.of(), this::readBlob);
        var _ = loaded.findUnchangedFiles(
                files.stream().map(DescribedFile::file).toList());
        var _ = loaded.classifyFiles(files);
        var _ = loaded.classifySimilarFiles(Maps.toMap(files, _ -> new FileStatus.New()));
        LoadHistory next = LoadedFiles.recordLoad(history, FileSelection.of(files), List.of(), this::readBlob);
        next.getNewBlobs().values().forEach(blob -> writtenBytes += blob.length);
        blobs.putAll(next.getNewBlobs());
        history = next.withoutNewBlobs();
    }

    private List<DescribedFile> createFiles(long count) {
        return Stream.generate(this::createFile).limit(count).toList();
    }

    private DescribedFile createFile() {
        String name =
                "sales/sale_date=2026-11-27/part-00000-" + new UUID(random.nextLong(), random.nextLong()) + ".parquet";
        return new DescribedFile(
                new ListedFile(null, "/exports/" + name, "/exports/" + name, name, name, 0, ContentHash.compute(name)),
                new DescribedFile.Content(
                        1,
                        HexFormat.of().toHexDigits(random.nextLong()),
                        1,
                        List.of("id"),
                        null,
                        Long.toString(random.nextLong())));
    }

    /** Verifies the blob, as a node does. */
    private byte[] readBlob(String blobId) throws IOException {
        byte[] blob = blobs.get(blobId);
        if (!ContentHash.compute(blob).equals(blobId)) {
            throw new IOException("blob " + blobId + " does not match its id");
        }
        readBytes += blob.length;
        return blob;
    }
}
