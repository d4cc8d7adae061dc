package dev.zaffre.cli;

import dev.zaffre.broadcast.BroadcastSettings;
import dev.zaffre.common.NodeSettings;
import dev.zaffre.common.Setting;
import dev.zaffre.coordinator.CoordinatorSettings;
import dev.zaffre.coordinator.access.AccessSettings;
import dev.zaffre.coordinator.query.QuerySettings;
import dev.zaffre.coordinator.scheduling.SchedulingSettings;
import dev.zaffre.dispatch.DispatchSettings;
import dev.zaffre.lookup.LookupSettings;
import dev.zaffre.simulator.SimulatorSettings;
import dev.zaffre.spool.SpoolSettings;
import dev.zaffre.sql.SqlSettings;
import dev.zaffre.storage.StorageSettings;
import dev.zaffre.storage.object.ObjectSettings;
import dev.zaffre.transport.TransportSettings;
import dev.zaffre.transport.tls.TlsSettings;
import dev.zaffre.worker.WorkerSettings;
import java.util.List;
import java.util.stream.Stream;

/** Every configuration key of every package. */
final class SettingCatalog {
    static final List<Setting<?>> ALL = Stream.of(
                    AccessSettings.ALL,
                    BroadcastSettings.ALL,
                    CoordinatorSettings.ALL,
                    DispatchSettings.ALL,
                    LookupSettings.ALL,
                    NodeSettings.ALL,
                    QuerySettings.ALL,
                    SchedulingSettings.ALL,
                    SimulatorSettings.ALL,
                    SpoolSettings.ALL,
                    SqlSettings.ALL,
                    StorageSettings.ALL,
                    ObjectSettings.ALL,
                    TlsSettings.ALL,
                    TransportSettings.ALL,
                    WorkerSettings.ALL)
            .flatMap(List::stream)
            .toList();

    private SettingCatalog() {}
}
