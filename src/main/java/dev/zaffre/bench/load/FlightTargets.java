package dev.zaffre.bench.load;

import dev.zaffre.client.ClientSecurity;
import java.net.URI;
import java.util.List;

/** The coordinators that Flight SQL clients connect to. */
public record FlightTargets(List<Coordinator> coordinators, ClientSecurity security) {
    public record Coordinator(URI httpUrl, URI flightUrl) {}
}
