package dev.zaffre.broadcast;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.zaffre.broadcast.ImageUsage.UsedColumn;
import dev.zaffre.broadcast.SharedImage.Location;
import dev.zaffre.broadcast.cache.SectionId;
import dev.zaffre.columnar.Column;
import dev.zaffre.common.Futures;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.ImageSpec.TableImage;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.RequestType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds and distributes the images of a table version before it is published, so that no query waits for them. It covers
 * the keys and columns in use on any coordinator. Its methods block.
 */
final class VersionPreparer {
    /** Has a worker load those sections of an image of which its queries read another version. */
    static final RequestType<ImageDescriptor, Empty> PREFETCH_IMAGE =
            new RequestType<>("broadcast.prefetch_image", ImageDescriptor.class, Empty.class);

    private static final RequestType<TableReference, UsedColumns> LIST_USED_COLUMNS =
            new RequestType<>("broadcast.list_used_columns", TableReference.class, UsedColumns.class);
    private static final RequestType<ImageLocations, Empty> ADD_LOCATIONS =
            new RequestType<>("broadcast.add_locations", ImageLocations.class, Empty.class);

    private static final Logger LOGGER = LoggerFactory.getLogger(VersionPreparer.class);
    private static final Duration COORDINATOR_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration LIVENESS_INTERVAL = Duration.ofMillis(200);
    private static final Duration MIN_PREFETCH_TIMEOUT = Duration.ofSeconds(10);
    /** A throttled worker with one core loads an image at least this fast. */
    private static final long MIN_BYTES_PER_SECOND = 10 << 20;

    private record TableReference(String tableName) {}

    private record UsedColumns(List<UsedColumn> columns) {}

    private record ImageLocations(String imageId, List<Location> locations) {}

    private final BuildCluster cluster;
    private final ImageUsage usage;
    private final Function<String, SharedImage> imagesById;

    VersionPreparer(BuildCluster cluster, ImageUsage usage, Function<String, SharedImage> imagesById) {
        this.cluster = cluster;
        this.usage = usage;
        this.imagesById = imagesById;
    }

    void registerHandlers() {
        cluster.transport()
                .registerSyncHandler(
                        LIST_USED_COLUMNS, (_, table) -> new UsedColumns(usage.listColumns(table.tableName())));
        cluster.transport().registerSyncHandler(ADD_LOCATIONS, (_, image) -> {
            imagesById.apply(image.imageId()).addLocations(image.locations());
            return Empty.INSTANCE;
        });
    }

    /** Logs a failure, after which the first query builds what is missing. */
    void prepareVersion(TableSchema table, PlanRunner runner, List<NodeAddress> otherCoordinators) {
        List<UsedColumn> columns = new ArrayList<>(usage.listColumns(table.name()));
        callCoordinators(otherCoordinators, LIST_USED_COLUMNS, new TableReference(table.name()))
                .forEach(response -> columns.addAll(response.columns()));
        columns.stream()
                .collect(Collectors.groupingBy(
                        UsedColumn::keyNames, Collectors.mapping(UsedColumn::columnName, Collectors.toSet())))
                .forEach((keyNames, columnNames) -> {
                    try {
                        prepareImage(table, keyNames, columnNames, runner, otherCoordinators);
                    } catch (ZaffreException e) {
                        LOGGER.warn(
                                "Cannot prepare the broadcast image of table {} by {}: {}",
                                table.name(),
                                keyNames,
                                e.getMessage());
                    }
                });
    }

    private void prepareImage(
            TableSchema table,
            List<String> keyNames,
            Set<String> columnNames,
            PlanRunner runner,
            List<NodeAddress> otherCoordinators) {
        List<Column> columns = table.columns().stream()
                .filter(column -> columnNames.contains(column.name()) && column.type() != null)
                .map(column -> new Column(column.name(), requireNonNull(column.type())))
                .toList();
        List<Integer> keys = keyNames.stream()
                .map(columns.stream().map(Column::name).toList()::indexOf)
                .toList();
        if (keys.contains(-1)) {
            return;
        }
        TableImage spec = new TableImage(0, table.name(), table.version(), table.rowCount(), columns, keys);
        String imageId = SectionId.createImageId(table.name(), table.version(), keyNames);
        SharedImage image = imagesById.apply(imageId);
        prefetchImage(Futures.getResult(image.resolve(new SharedImage.Request(spec, runner, true))));
        var _ = callCoordinators(otherCoordinators, ADD_LOCATIONS, new ImageLocations(imageId, image.listLocations()));
    }

    /** Waits until each worker has the image, has failed to load it, or is no longer live. */
    private void prefetchImage(ImageDescriptor descriptor) {
        long size = descriptor.listSections().stream()
                .mapToLong(section -> section.id().size())
                .sum();
        Duration timeout = MIN_PREFETCH_TIMEOUT.plusSeconds(size / MIN_BYTES_PER_SECOND);
        Map<LiveWorker, CompletableFuture<Empty>> calls = Maps.toMap(
                cluster.liveWorkers().get(),
                worker -> cluster.transport().connect(worker.address()).call(PREFETCH_IMAGE, descriptor, timeout));
        CompletableFuture<Boolean> end = Futures.whenAllEnd(calls.values()).handle((_, _) -> true);
        while (cluster.liveWorkers().get().stream().map(calls::get).anyMatch(call -> call != null && !call.isDone())) {
            end.copy()
                    .completeOnTimeout(false, LIVENESS_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        }
    }

    /** Returns the responses of the coordinators that answer in time. */
    private <Q, R> List<R> callCoordinators(List<NodeAddress> addresses, RequestType<Q, R> type, Q request) {
        List<CompletableFuture<R>> calls = addresses.stream()
                .map(address -> cluster.transport().connect(address).call(type, request, COORDINATOR_TIMEOUT))
                .toList();
        Futures.whenAllEnd(calls).exceptionally(_ -> null).join();
        return calls.stream()
                .filter(call -> !call.isCompletedExceptionally())
                .map(CompletableFuture::resultNow)
                .toList();
    }
}
