package dev.zaffre.storage.manifest;

import dev.zaffre.storage.parquet.ParquetLayout;

/** What a worker stores beside each copy: all that it needs to verify and scan the file. */
public record FileIndex(DataFile file, ParquetLayout layout) {}
