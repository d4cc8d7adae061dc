package dev.zaffre.storage.scan;

import dev.zaffre.storage.replica.LocalFile;

/** A split, resolved to this worker's copy of its file. */
public record ScanSplit(int id, LocalFile file, int indexInFile) {
    long getFileId() {
        return file.getFile().id();
    }

    int getRowCount() {
        return file.getIndex().getRowCount(indexInFile);
    }
}
