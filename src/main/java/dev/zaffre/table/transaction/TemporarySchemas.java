package dev.zaffre.table.transaction;

import dev.zaffre.consensus.CatalogClient;
import dev.zaffre.plan.RelationName;
import dev.zaffre.table.catalog.CatalogChange;
import dev.zaffre.table.catalog.CatalogState;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.Definitions;
import dev.zaffre.table.catalog.EntryKind;
import dev.zaffre.table.catalog.SchemaEntry;
import dev.zaffre.table.catalog.TablePins;
import dev.zaffre.transport.Peer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drops each temporary schema whose session has ended, or whose coordinator has lost its lease. Thread-safe. */
public final class TemporarySchemas {
    private static final Logger LOGGER = LoggerFactory.getLogger(TemporarySchemas.class);
    private static final Duration INTERVAL = Duration.ofMillis(250);

    private final SchemaEntry.Host self;
    private final CatalogClient client;
    private final TablePins pins;
    private final Set<String> reservedNames = ConcurrentHashMap.newKeySet();

    TemporarySchemas(Peer self, CatalogClient client, TablePins pins) {
        this.self = new SchemaEntry.Host(self.nodeId(), self.incarnation());
        this.client = client;
        this.pins = pins;
    }

    public SchemaEntry createEntry(String owner) {
        return new SchemaEntry(owner, self);
    }

    String reserveName() {
        String name = RelationName.TEMPORARY_SCHEMA_PREFIX
                + ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
        reservedNames.add(name);
        return name;
    }

    void releaseName(String name) {
        reservedNames.remove(name);
    }

    /** Runs until the thread is interrupted. */
    void runRounds(CoordinatorCatalog catalog) {
        while (!Thread.currentThread().isInterrupted()) {
            if (catalog.hasLease()
                    && !listAbandonedNames(pins.getCurrent().getState()).isEmpty()) {
                try (CatalogChange change = catalog.beginChange()) {
                    CatalogUpdate update =
                            new CatalogUpdate(change.readLatestTables().getState());
                    listAbandonedNames(update.getBase())
                            .forEach(name -> new Definitions(update).dropSchema(name, /* isCascade= */ true));
                    var _ = change.commitUpdate(update);
                } catch (IOException | RuntimeException e) {
                    LOGGER.warn("Cannot drop the temporary tables of ended sessions now: {}", e.toString());
                }
            }
            LockSupport.parkNanos(INTERVAL.toNanos());
        }
    }

    private List<String> listAbandonedNames(CatalogState state) {
        return state.getEntries(EntryKind.SCHEMA).entrySet().stream()
                .filter(schema -> isAbandoned(schema.getKey(), schema.getValue().coordinator()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private boolean isAbandoned(String name, SchemaEntry.@Nullable Host host) {
        if (host == null) {
            return false;
        }
        return host.equals(self)
                ? !reservedNames.contains(name)
                : client.isMaintenanceCoordinator() && !client.isLeaseHolder(host.nodeId(), host.incarnation());
    }
}
