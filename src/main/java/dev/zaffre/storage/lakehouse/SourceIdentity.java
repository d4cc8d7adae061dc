package dev.zaffre.storage.lakehouse;

import com.google.common.base.CharMatcher;
import dev.zaffre.storage.object.Locations;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Identifies an Iceberg or Delta table, however a command names it.
 *
 * @param tableId from its metadata; a copy keeps it, and a table that is created again has another. It may be empty
 * @param root its directory, as the locations of its files start
 * @param metadataLocations the current and the earlier Iceberg metadata files, by which a command may have named it
 */
public record SourceIdentity(String tableId, String root, List<String> metadataLocations) {
    /** Returns the text by which the table knows the file at {@code location}, which is equal in a copy and through a link. */
    public String getFileName(String location) {
        return location.startsWith(Locations.resolvePath(root, ""))
                ? Locations.getRelativePath(root, location)
                : location;
    }

    /** Returns keys of which it shares one with every source that may have the same rows. It blocks. */
    public List<String> listKeys() {
        String location = resolveRoot();
        return tableId.isEmpty() ? List.of(location) : List.of(location, "table id " + tableId);
    }

    private String resolveRoot() {
        try {
            return Locations.isS3(root)
                    ? CharMatcher.is('/').trimTrailingFrom(root)
                    : Path.of(root).toFile().getCanonicalPath();
        } catch (IOException e) {
            throw Lakehouses.translateFailure(root, e);
        }
    }
}
