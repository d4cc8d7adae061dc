package dev.zaffre.table.write;

import dev.zaffre.plan.RelationName;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.table.catalog.TablePins;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.catalog.TableVersion;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestCodec;
import dev.zaffre.table.transaction.CatalogDraft;
import java.util.UUID;

/** Rows that one statement has stored in order to query them. No commit refers to their files, so they end with its transaction. */
public record ScratchTable(TableSnapshot tables, TableVersion version) implements AutoCloseable {
    /** Only a temporary schema has this prefix, and its suffix is a number. */
    private static final String SCHEMA_NAME = RelationName.TEMPORARY_SCHEMA_PREFIX + "scratch";

    public static String createName() {
        return new RelationName(SCHEMA_NAME, UUID.randomUUID().toString()).getKey();
    }

    /** Pins the tables of {@code base} together with {@code manifest}, which has a name of {@link #createName}. */
    public static ScratchTable open(
            TableSnapshot base, Manifest manifest, TablePins pins, ManifestCodec.BlobReader blobs) {
        String name = manifest.schema().name();
        TableSet tables = new CatalogDraft(base.getTables(), blobs)
                .applyOperation((_, update) -> update.createTable(name, manifest))
                .getTables();
        return new ScratchTable(new TableSnapshot(pins, tables), tables.getReadableTable(name));
    }

    public TableSchema getSchema() {
        return version.getManifest().schema();
    }

    @Override
    public void close() {
        tables.close();
    }
}
