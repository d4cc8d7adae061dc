package dev.zaffre.storage.external;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.StoredObject;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.object.Locations;
import java.util.List;

/** An empty object that exists from the start of an export until its manifest does. */
public final class ExportMarker {
    public static final String MANIFEST_NAME = "_manifest.json";
    public static final String NAME_PREFIX = "_incomplete-export-";

    private ExportMarker() {}

    /** Throws DATA_CORRUPT if {@code objects} include those of an export that has not ended. */
    public static void refuseIncompleteExports(List<StoredObject> objects) {
        for (StoredObject object : objects) {
            String directory = Locations.getDirectory(object.location());
            if (Locations.getFileName(object.location()).startsWith(NAME_PREFIX)
                    && objects.stream().noneMatch(other -> other.location().equals(directory + MANIFEST_NAME))) {
                throw new ZaffreException(
                        ErrorCode.DATA_CORRUPT,
                        "The export to " + directory + " is incomplete: it has no " + MANIFEST_NAME);
            }
        }
    }
}
