package dev.zaffre.table.catalog;

import dev.zaffre.storage.file.MetadataCodec;
import dev.zaffre.storage.file.StorageDirectory;
import org.jspecify.annotations.Nullable;

/** The catalog that one node stored in an earlier format. */
public sealed interface LegacyCatalog permits Format3Catalog, Format4Catalog {
    long clusterId();

    /** Grows with each commit of one format and history. */
    long generation();

    /** Returns the content, as format 4 stored it. */
    Format4State getState();

    static boolean hasLegacyFormat(byte[] catalogFile) {
        int version = MetadataCodec.readVersion(catalogFile);
        return version == 3 || version == 4;
    }

    /** Returns null if the catalog file of {@code directory} is missing or damaged, or has the current format. */
    static @Nullable LegacyCatalog readCatalog(StorageDirectory directory) {
        byte[] bytes = directory.readBytes(StorageDirectory.CATALOG_NAME);
        return switch (bytes == null ? 0 : MetadataCodec.readVersion(bytes)) {
            case 3 -> directory.readRecord(StorageDirectory.CATALOG_NAME, Format3Catalog.class);
            case 4 -> Format4Catalog.readCatalog(directory);
            default -> null;
        };
    }
}
