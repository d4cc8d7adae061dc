package dev.zaffre.coordinator.routing;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.zaffre.broadcast.ImageDirectory;
import dev.zaffre.broadcast.ImageLease;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Futures;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.dispatch.FileOrders;
import dev.zaffre.plan.ImageSpec;
import dev.zaffre.table.CoordinatorStorage;
import dev.zaffre.table.catalog.TableSnapshot;
import dev.zaffre.table.write.ClusterJoinPlan;
import dev.zaffre.transport.Response;
import dev.zaffre.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers {@link FileOrders#LIST_FILE_ORDERS}, at a cost that follows the requested files. Thread-safe. */
public final class FileOrderService {
    private static final Logger LOGGER = LoggerFactory.getLogger(FileOrderService.class);

    /** Without it, the requests of many workers would repeat a failing build continuously. */
    private static final Duration BUILD_RETRY_DELAY = Duration.ofMinutes(1);

    private final CoordinatorStorage storage;
    private final ImageDirectory images;
    private final Cache<ImageSpec.TableImage, ErrorCode> errorsByImage =
            CacheBuilder.newBuilder().expireAfterWrite(BUILD_RETRY_DELAY).build();

    public FileOrderService(CoordinatorStorage storage, ImageDirectory images) {
        this.storage = storage;
        this.images = images;
    }

    public void registerHandler(Transport transport) {
        transport.registerHandler(
                FileOrders.LIST_FILE_ORDERS,
                (_, request, _) -> CompletableFuture.completedFuture(request.fileIds())
                        .thenComposeAsync(this::listOrders, BlockingTasks::start)
                        .thenApply(Response::of));
    }

    private CompletableFuture<FileOrders> listOrders(List<Long> fileIds) {
        FileOrders orders = new FileOrders(
                Collections.synchronizedList(new ArrayList<>()), Collections.synchronizedList(new ArrayList<>()));
        Map<String, List<Long>> fileIdsByTable = new HashMap<>();
        for (long fileId : fileIds) {
            String tableName = storage.getReplicaLocations().findTableName(fileId);
            (tableName == null
                            ? orders.deferredFileIds()
                            : fileIdsByTable.computeIfAbsent(tableName, _ -> new ArrayList<>()))
                    .add(fileId);
        }
        List<CompletableFuture<?>> additions = new ArrayList<>();
        try (TableSnapshot tables = storage.pinTablesWithoutLease()) {
            fileIdsByTable.forEach((tableName, ids) -> {
                ClusterJoinPlan plan = ClusterJoinPlan.create(tables, tableName);
                if (plan != null) {
                    additions.add(addGroup(plan, ids, orders));
                } else if (tables.getTables().findTable(tableName).isEmpty()) {
                    // The files of a new table are indexed shortly before it becomes current.
                    orders.deferredFileIds().addAll(ids);
                }
            });
        }
        return Futures.whenAllSucceed(additions).thenApply(_ -> orders);
    }

    private CompletableFuture<?> addGroup(ClusterJoinPlan plan, List<Long> fileIds, FileOrders orders) {
        ErrorCode recentError = errorsByImage.getIfPresent(plan.image());
        if (recentError != null) {
            deferFiles(recentError, fileIds, orders);
            return CompletableFuture.completedFuture(null);
        }
        return images.acquire(List.of(plan.image()))
                .thenAccept(lease -> {
                    try (ImageLease sharedImage = lease) {
                        orders.groups()
                                .add(new FileOrders.Group(
                                        plan.join(),
                                        Objects.requireNonNull(sharedImage
                                                .getDescriptors()
                                                .get(plan.image().id())),
                                        fileIds));
                    }
                })
                .exceptionally(failure -> {
                    ZaffreException cause = ZaffreException.from(failure);
                    LOGGER.debug(
                            "Cannot build the image of table {}", plan.image().tableName(), cause);
                    errorsByImage.put(plan.image(), cause.getCode());
                    deferFiles(cause.getCode(), fileIds, orders);
                    return null;
                });
    }

    /** No query joins a dimension that is too large for an image during its scan, so such files need no summaries. */
    private static void deferFiles(ErrorCode error, List<Long> fileIds, FileOrders orders) {
        if (error != ErrorCode.MEMORY_LIMIT_EXCEEDED) {
            orders.deferredFileIds().addAll(fileIds);
        }
    }
}
