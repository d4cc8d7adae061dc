package dev.zaffre.table.placement;

import dev.zaffre.storage.file.MetadataCodec;
import dev.zaffre.storage.file.StorageDirectory;
import dev.zaffre.table.catalog.ReplicaLocations;
import java.io.IOException;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the racks of the workers through a restart of their coordinator, which otherwise takes each absent worker for one of another
 * rack. The file may be lost. Not thread-safe.
 */
public final class RackFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(RackFile.class);
    private static final String NAME = "racks";

    /** It is a stored format. */
    record Content(Map<String, String> racksByWorkerId) {}

    private final StorageDirectory directory;
    private final ReplicaLocations locations;
    private Map<String, String> storedRacks;

    /** Adds the stored racks to {@code locations}. */
    public RackFile(StorageDirectory directory, ReplicaLocations locations) {
        this.directory = directory;
        this.locations = locations;
        Content content = directory.readRecord(NAME, Content.class);
        storedRacks = content == null ? Map.of() : content.racksByWorkerId();
        locations.addEarlierRacks(storedRacks);
    }

    /** Writes the file if a rack has changed. After a failure, the next call tries again. Blocks. */
    public void storeRacks() {
        Map<String, String> racks = locations.copyRacks();
        if (!racks.equals(storedRacks)) {
            try {
                directory.writeBytes(NAME, MetadataCodec.encode(new Content(racks)));
                storedRacks = racks;
            } catch (IOException e) {
                LOGGER.debug("Cannot write {}", directory.resolve(NAME), e);
            }
        }
    }
}
