package dev.zaffre.lookup;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Batch;
import dev.zaffre.common.Ages;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.lookup.change.Frames;
import dev.zaffre.lookup.table.LookupRows;
import dev.zaffre.lookup.table.RowHeader;
import dev.zaffre.memory.MemoryContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Answers other workers from this one's cache. Each request is like a query: it needs a barrier, and fetches what it misses. */
final class OwnerServer {
    private final CacheRegistry registry;
    private final OwnerLinks owners;
    private final MemoryContext memory;
    private final LongAdder servedKeyCount;
    private final Map<KeyPriority, ? extends Executor> executorsByPriority;
    private final ThreadLocal<CacheProber> probers = ThreadLocal.withInitial(CacheProber::createUncounted);
    private final RetryingCall.Policy retryPolicy;

    OwnerServer(
            CacheRegistry registry,
            OwnerLinks owners,
            StoreClient client,
            Map<KeyPriority, ? extends Executor> executorsByPriority,
            Metrics metrics) {
        this.registry = registry;
        this.owners = owners;
        memory = client.bufferMemory();
        retryPolicy = client.retryPolicy();
        servedKeyCount = metrics.registerCounter("zaffre_lookup_served_keys_total", "Keys served to other workers.");
        this.executorsByPriority = executorsByPriority;
    }

    CompletableFuture<OwnerProtocol.Rows> serveRows(OwnerProtocol.GetRows request) {
        Executor executor = requireNonNull(executorsByPriority.get(request.priority()));
        long freshNanos =
                Ages.toLocalNanos(request.ageNanos(), retryPolicy.clock().getNanos());
        return CompletableFuture.completedFuture(request)
                .thenComposeAsync(_ -> startCall(request, freshNanos, executor), executor);
    }

    /** Throws if this worker may be cut off from the store, which the caller may still reach. */
    void checkProgress(long maxSilenceNanos) {
        if (retryPolicy.outageTimers().asMap().values().stream()
                .anyMatch(timer -> timer.getElapsedNanos() > maxSilenceNanos)) {
            throw new ZaffreException(ErrorCode.BUSY, "The lookup store does not answer the owner");
        }
    }

    private CompletableFuture<OwnerProtocol.Rows> startCall(
            OwnerProtocol.GetRows request, long freshNanos, Executor executor) {
        if (!memory.canGrow(0)) {
            throw new ZaffreException(ErrorCode.BUSY, "The owner has no free " + LookupSettings.BUFFER_LIMIT.key());
        }
        // If the workers disagree on the owners, each could otherwise wait for the other.
        boolean isOwner = request.minCacheAgeNanos() == 0
                && request.fingerprint() == owners.getTopology().getFingerprint();
        ProbeOptions options = new ProbeOptions(
                freshNanos, request.priority(), isOwner ? ProbeOptions.Route.REFILL : ProbeOptions.Route.STORE);
        MemoryContext callMemory = memory.createChild();
        CacheLease lease = new CacheLease(registry, request.projection(), freshNanos, /* submission= */ null);
        CompletableFuture<OwnerProtocol.Rows> response;
        try {
            Call call = new Call(request, options, lease, callMemory);

            response = CompletableFuture.completedFuture(true)
                    .thenCompose(_ -> call.advance(executor))
                    .whenComplete((_, _) -> call.result.releaseDependencies());
        } catch (RuntimeException e) {
            response = CompletableFuture.failedFuture(e);
        }
        return response.whenComplete((_, _) -> {
            callMemory.close();
            lease.close();
        });
    }

    /** One request. Its steps run one after another, on any thread of its executor. */
    private final class Call {
        private final OwnerProtocol.GetRows request;
        private final ProbeOptions options;
        private final CacheLease lease;
        private final MemoryContext callMemory;
        private final Batch keys;
        private final ProbeResult result;
        private boolean isProbed;

        Call(OwnerProtocol.GetRows request, ProbeOptions options, CacheLease lease, MemoryContext callMemory) {
            this.request = request;
            this.options = options;
            this.lease = lease;
            this.callMemory = callMemory;
            keys = Frames.decodeBatch(
                    request.keyFrame(), List.of(request.projection().keyType()), callMemory);
            result = new ProbeResult(lease.getBinding().cache(), callMemory);
        }

        CompletableFuture<OwnerProtocol.Rows> advance(Executor executor) {
            CompletableFuture<?> blocker = findBlocker();
            return blocker == null
                    ? CompletableFuture.completedFuture(encodeRows())
                    : blocker.thenComposeAsync(_ -> advance(executor), executor);
        }

        private @Nullable CompletableFuture<?> findBlocker() {
            while (true) {
                CacheLease.Binding binding = lease.getBinding();
                RowCache cache = binding.cache();
                checkCache(cache);
                boolean isFresh = lease.isFresh(cache);
                if (!isProbed
                        || !result.getCache().equals(cache)
                        || result.hasExpiredRows()
                        || (isFresh
                                && result.isSpeculative()
                                && !probers.get().confirmRows(keys.getColumn(0), keys.rowCount(), result))) {
                    probers.get().probeKeys(cache, keys.getColumn(0), keys.rowCount(), options, result);
                    cache.getRouter().flushRequests(options.priority());
                    isProbed = true;
                    continue;
                }
                CompletableFuture<?> blocker = isFresh ? result.findBlocker() : binding.barrier();
                if (blocker != null || (!result.hasExpiredRows() && lease.isFresh(cache))) {
                    return blocker;
                }
            }
        }

        private void checkCache(RowCache cache) {
            long ageNanos =
                    retryPolicy.clock().getNanos() - cache.getFreshness().getCreationNanos();
            if (cache.getFeed() == null
                    || ageNanos < request.minCacheAgeNanos()
                    || cache.estimateRowBytes() > 4 * OwnerProtocol.MAX_ROW_BYTES) {
                throw new ZaffreException(ErrorCode.BUSY, "The owner has no suitable cache of " + request.projection());
            }
        }

        private OwnerProtocol.Rows encodeRows() {
            if (!request.serverSetId().equals(result.getCache().getServerSetId())) {
                throw new ZaffreException(
                        ErrorCode.BUSY, "The owner follows other servers than " + request.serverSetId());
            }
            LookupRows rows = result.getRows();
            List<Integer> expiringRows = new ArrayList<>();
            int hitCount = listExpiringRows(rows, expiringRows);
            long expiringTtlNanos = result.listDependencies().stream()
                    .mapToLong(group ->
                            group.getExpiryNanos() - retryPolicy.clock().getNanos())
                    .min()
                    .orElse(0);

            probers.get().installRows(result);
            result.resolveRows();
            RowCache cache = result.getCache();
            servedKeyCount.add(keys.rowCount());
            return new OwnerProtocol.Rows(
                    Frames.encodeBatch(
                            cache.decodeRows(rows, request.projection().columns(), callMemory), callMemory),
                    hitCount,
                    cache.getFreshness().getExpiryNanos() - retryPolicy.clock().getNanos(),
                    expiringRows,
                    expiringTtlNanos);
        }

        /** Returns the number of rows that were cached or already requested. */
        private int listExpiringRows(LookupRows rows, List<Integer> expiringRows) {
            int hitCount = 0;
            for (int row = 0; row < keys.rowCount(); row++) {
                long header = rows.getHeader(row);
                KeyGroup group =
                        RowHeader.isResolved(header) ? null : result.getGroup((int) RowHeader.getGroupId(header));
                hitCount += group == null || !group.equals(result.getOwnGroup()) ? 1 : 0;
                if (group != null && group.isExpiring(RowHeader.getKeyIndex(header))) {
                    expiringRows.add(row);
                }
            }
            return hitCount;
        }
    }
}
