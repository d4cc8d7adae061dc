package dev.zaffre.storage.lakehouse;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import com.google.common.base.Throwables;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.StoredObject;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.object.Locations;
import dev.zaffre.storage.object.ObjectStores;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds and reads Iceberg and Delta tables. Its methods block. Thread-safe. */
public record Lakehouses(ObjectStores store) {
    static final String DELTA_LOG = "_delta_log";
    private static final String HUDI_DIRECTORY = ".hoodie";
    private static final Pattern METADATA_PATH =
            Pattern.compile("(?s)(.*?)/(_delta_log/.*|\\.hoodie/.*|metadata/[^/]*\\.metadata\\.json(\\.gz)?)");

    /** Returns the table that has its root at {@code location}, or of which that is an Iceberg metadata file. */
    public Optional<SourceSnapshot> findSnapshot(String location) {
        // An error of the first request names the location as the user gave it.
        if (store.hasObjects(location) && store.hasObjects(Locations.resolvePath(location, DELTA_LOG))) {
            return Optional.of(new DeltaTable(store, location).readSnapshot());
        }
        return IcebergMetadata.findCurrentFile(store, location)
                .map(current -> IcebergTable.readFromFile(store, current));
    }

    /** {@code tableName} is {@code NAMESPACE.TABLE} in the REST catalog. */
    public SourceSnapshot readCatalogTable(String tableName) {
        return IcebergTable.readFromCatalog(store, tableName);
    }

    /** Throws UNSUPPORTED if {@code objects}, which are at or below {@code location}, include the files of a table format. */
    public void refuseTableFiles(String location, List<StoredObject> objects) {
        for (StoredObject object : objects) {
            Matcher metadata = METADATA_PATH.matcher(object.location());
            if (metadata.matches()) {
                throw createRefusal(metadata.group(1));
            }
        }
        String directory = location;
        while (!Locations.getKey(directory).isEmpty()) {
            directory = Locations.getDirectory(CharMatcher.is('/').trimTrailingFrom(directory));
            if (isTableRoot(directory)) {
                throw createRefusal(directory);
            }
        }
    }

    /** Returns the error for plain files that belong to the table at {@code root}. */
    public static ZaffreException createRefusal(String root) {
        return new ZaffreException(
                ErrorCode.UNSUPPORTED,
                root
                        + " is a Delta Lake, Iceberg or Hudi table, whose Parquet files include deleted and superseded rows. "
                        + ADVICE);
    }

    /** Follows the refusal of the files of a table format. */
    public static final String ADVICE =
            "Load a Delta Lake or Iceberg table with `table add`, by its own directory and without --on-workers; export the current rows of a Hudi table";

    /** Returns the failure of a library that reads the table {@code name}. */
    static ZaffreException translateFailure(String name, Exception failure) {
        return Throwables.getCausalChain(failure).stream()
                .filter(ZaffreException.class::isInstance)
                .map(ZaffreException.class::cast)
                .findFirst()
                .map(cause ->
                        new ZaffreException(cause.getCode(), "Cannot read " + name + ": " + cause.getMessage(), cause))
                .orElseGet(() -> new ZaffreException(
                        ErrorCode.DATA_CORRUPT,
                        "Cannot read " + name + ": " + requireNonNullElse(failure.getMessage(), failure.toString()),
                        failure));
    }

    /** A policy may allow the listing of only the source's own prefix. */
    private boolean isTableRoot(String directory) {
        try {
            return store.hasObjects(directory + DELTA_LOG)
                    || store.hasObjects(directory + HUDI_DIRECTORY)
                    || store.getS3()
                            .hasChildObject(
                                    directory + "metadata",
                                    name -> IcebergMetadata.isMetadataFile(store, directory + "metadata/" + name));
        } catch (ZaffreException e) {
            if (e.getCode() == ErrorCode.INVALID_REQUEST) {
                return false;
            }
            throw e;
        }
    }
}
