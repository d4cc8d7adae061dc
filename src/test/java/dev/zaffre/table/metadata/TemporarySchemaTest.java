package dev.zaffre.table.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.table.CoordinatorStorage;
import dev.zaffre.table.StorageCluster;
import dev.zaffre.table.catalog.Definitions;
import dev.zaffre.table.catalog.EntryKind;
import dev.zaffre.table.catalog.SchemaEntry;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.transaction.WriteTransaction;
import dev.zaffre.testing.Polling;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
final class TemporarySchemaTest {
    @Test
    void aTemporarySchemaEndsWithItsCoordinatorAndNoOtherDoes(@TempDir Path root) {
        try (StorageCluster cluster = new StorageCluster(root)) {
            cluster.startNodes(3);
            CoordinatorStorage survivor = cluster.getWriter();
            String keptName = createSchema(survivor);
            String lostName = createSchema(cluster.addCoordinator("coordinator-1"));
            assertThat(listSchemaNames(survivor)).containsExactlyInAnyOrder(keptName, lostName);

            cluster.stopNode("coordinator-1");

            Polling.waitUntil(
                    "the schema is dropped", () -> !listSchemaNames(survivor).contains(lostName));
            assertThat(listSchemaNames(survivor)).containsExactly(keptName);
        }
    }

    /** Leaves the session open. */
    private static String createSchema(CoordinatorStorage coordinator) {
        WriteTransaction session = coordinator.getStatementWriter().createTransaction();
        String name = session.reserveTemporarySchema();
        SchemaEntry schema = coordinator.getCatalog().getTemporarySchemas().createEntry("ann");
        WriteTransaction.Ticket ticket = session.createTicket();
        session.beginChange(ticket);
        session.commitOperations(
                ticket,
                (_, update) -> new Definitions(update).createSchema(name, schema, /* ifNotExists= */ false),
                Set.of(),
                _ -> {});
        return name;
    }

    private static Set<String> listSchemaNames(CoordinatorStorage coordinator) {
        try (TableSnapshot tables = coordinator.pinTablesWithoutLease()) {
            return tables.getTables().getState().getEntries(EntryKind.SCHEMA).keySet();
        }
    }
}
