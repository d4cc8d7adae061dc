package dev.zaffre.storage.scan;

import dev.zaffre.storage.parquet.ParquetLayout.SplitLayout;
import dev.zaffre.storage.replica.LocalFile;

/** A split, resolved to this worker's copy of its file. */
public record ScanSplit(int id, LocalFile file, int indexInFile) {
    SplitLayout getLayout() {
        return file.getLayout().splits().get(indexInFile);
    }
}
