package dev.zaffre.storage;

import dev.zaffre.storage.manifest.CatalogState;
import dev.zaffre.storage.manifest.Manifest;
import dev.zaffre.storage.replica.Holdings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On the writer, publishes each manifest that {@link Manifest#lacksStatistics} again, with those of the workers. */
final class ManifestUpgrader {
    private static final Logger LOGGER = LoggerFactory.getLogger(ManifestUpgrader.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

    private final TablePins pins;
    private final Holdings holdings;
    private final CatalogPublisher publisher;

    ManifestUpgrader(TablePins pins, Holdings holdings, CatalogPublisher publisher) {
        this.pins = pins;
        this.holdings = holdings;
        this.publisher = publisher;
    }

    /** Blocks until every table has statistics, or the thread is interrupted. */
    void upgradeManifests() {
        try {
            while (pins.getCurrent().listManifests().stream().anyMatch(Manifest::lacksStatistics)) {
                Thread.sleep(listUpgradableManifests().isEmpty() || tryUpgrade() ? CHECK_INTERVAL : RETRY_DELAY);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean tryUpgrade() {
        try {
            LOGGER.info("Upgraded the statistics of the tables {}", publisher.runChange(this::publishStatistics));
            return true;
        } catch (IOException | RuntimeException e) {
            LOGGER.warn("Cannot upgrade the statistics of the tables yet: {}", e.toString());
            return false;
        }
    }

    /** Returns the names of the tables. The voters stay, because some workers may not have started yet. */
    private List<String> publishStatistics(CatalogState state) throws IOException {
        pins.activateStoredCatalog();
        List<Manifest> manifests =
                listUpgradableManifests().stream().map(this::addStatistics).toList();
        publisher.publishRevisions(state, manifests, state.workerIds(), state.drainedWorkerIds());
        return manifests.stream().map(manifest -> manifest.schema().name()).toList();
    }

    private Manifest addStatistics(Manifest manifest) {
        StatisticsCollector collector = new StatisticsCollector(
                publisher,
                manifest,
                entry -> holdings.listHolders(entry.fileId()).getFirst());
        return manifest.withEntries(collector.collectEntries()).withSample(collector.collectSample());
    }

    private List<Manifest> listUpgradableManifests() {
        return pins.getCurrent().listManifests().stream()
                .filter(manifest -> manifest.lacksStatistics()
                        && manifest.entries().stream()
                                .noneMatch(entry ->
                                        holdings.getHolders(entry.fileId()).isEmpty()))
                .toList();
    }
}
