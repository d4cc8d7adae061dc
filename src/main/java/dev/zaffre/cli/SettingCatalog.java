package dev.zaffre.cli;

import dev.zaffre.broadcast.BroadcastSettings;
import dev.zaffre.common.NodeSettings;
import dev.zaffre.common.Setting;
import dev.zaffre.lookup.LookupSettings;
import dev.zaffre.simulator.SimulatorSettings;
import dev.zaffre.storage.StorageSettings;
import dev.zaffre.transport.TransportSettings;
import java.util.List;
import java.util.stream.Stream;

/** Every configuration key of every package. */
final class SettingCatalog {
    static final List<Setting<?>> ALL = Stream.of(
                    BroadcastSettings.ALL,
                    LookupSettings.ALL,
                    NodeSettings.ALL,
                    SimulatorSettings.ALL,
                    StorageSettings.ALL,
                    TransportSettings.ALL)
            .flatMap(List::stream)
            .toList();

    private SettingCatalog() {}
}
