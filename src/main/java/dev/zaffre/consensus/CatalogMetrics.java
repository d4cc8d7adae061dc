package dev.zaffre.consensus;

import dev.zaffre.common.Metrics;
import java.util.function.BooleanSupplier;

/** The gauges of a {@link CatalogNode}. */
final class CatalogMetrics {
    private CatalogMetrics() {}

    static void registerGauges(Metrics metrics, CatalogNode node, BooleanSupplier isLeader) {
        metrics.registerGauge(
                "zaffre_catalog_leader",
                "1 on the leader of the catalog's voters.",
                () -> isLeader.getAsBoolean() ? 1 : 0);
        if (node.getSelf().isCoordinator()) {
            metrics.registerGauge(
                    "zaffre_catalog_voters",
                    "Voters of the catalog.",
                    () -> node.listVoterIds().size());
            metrics.registerGauge(
                    "zaffre_catalog_responsive_voters",
                    "Voters that respond to this coordinator, and whose disks are neither full nor failed.",
                    () -> node.listVoterIds().stream()
                            .filter(id -> node.isResponsive(id) && !node.isUnwritable(id))
                            .count());
        }
    }
}
