package dev.zaffre.bench.change;

import dev.zaffre.bench.history.ChangeRequest;
import dev.zaffre.bench.history.ChangeResult;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;

/** Changes tables through one coordinator. Thread-safe. */
public interface TableClient {
    /** Returns the coordinator's HTTP address, with the path {@code /}. */
    URI coordinatorUrl();

    /**
     * Blocks until the change is confirmed. An error of the coordinator or of the connection is a ZaffreException.
     *
     * @param directory the files to add, on the coordinator's machine; DROP and DELETE ignore it
     */
    ChangeResult sendChange(ChangeRequest request, Path directory) throws IOException;
}
