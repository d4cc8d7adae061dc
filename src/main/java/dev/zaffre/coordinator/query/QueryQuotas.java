package dev.zaffre.coordinator.query;

import static dev.zaffre.common.Units.formatSize;

import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Metrics;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.admission.FairQuota;
import dev.zaffre.coordinator.admission.FairQuota.Reservation;
import dev.zaffre.coordinator.admission.QueryClassifier;
import dev.zaffre.coordinator.admission.QueryOwner;
import dev.zaffre.plan.PlanningBudget;
import dev.zaffre.table.transaction.TransactionHeap;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Bounds the number of open queries and of running exports, and the heap that their statements and plans take. Thread-safe. */
final class QueryQuotas {
    private final FairQuota openQueries;
    /** One that waits for spool space holds a thread and a segment outside the spool's limits. */
    private final FairQuota exports;

    private final FairQuota heap;

    /** The part of {@link #heap} that open transactions may take. */
    private final FairQuota transactionHeap;

    QueryQuotas(Configuration configuration, Metrics metrics) {
        openQueries = new FairQuota(configuration.get(QuerySettings.MAX_OPEN_COUNT));
        exports = new FairQuota(configuration.get(QuerySettings.MAX_EXPORT_COUNT));
        heap = new FairQuota(configuration
                .get(QuerySettings.HEAP_LIMIT)
                .orElse(Runtime.getRuntime().maxMemory() / 3));
        transactionHeap = new FairQuota(heap.getCapacity() / 2);
        metrics.registerGauge(
                "zaffre_query_heap_bytes", "Estimated heap of statements and plans.", heap::getReservedAmount);
    }

    /** Throws BUSY if the owner has its share of the open queries. */
    Reservation reserveOpenQuery(QueryOwner owner, boolean isInteractive) {
        return resizeOrRefuse(
                openQueries.openReservation(owner, isInteractive),
                1,
                () -> "%d queries are open, and user %s has no more share of %s=%d; delete finished ones"
                        .formatted(
                                openQueries.getReservedAmount(),
                                owner.user(),
                                QuerySettings.MAX_OPEN_COUNT.key(),
                                openQueries.getCapacity()));
    }

    /** A query of an earlier process is never refused, so it counts only if its owner's share allows. */
    Reservation restoreOpenQuery(QueryOwner owner) {
        Reservation reservation = openQueries.openReservation(owner, /* isInteractive= */ false);
        reservation.tryResize(1);
        return reservation;
    }

    /** Throws BUSY if {@code resultRowCount} makes the query an export, and the owner has its share of those. */
    Reservation reserveExport(QueryOwner owner, long resultRowCount) {
        return resizeOrRefuse(
                exports.openReservation(owner, /* isInteractive= */ false),
                resultRowCount > QueryClassifier.MAX_RESULT_ROW_COUNT ? 1 : 0,
                () -> "%d large results are not yet spooled, and user %s has no more share of %s=%d"
                        .formatted(
                                exports.getReservedAmount(),
                                owner.user(),
                                QuerySettings.MAX_EXPORT_COUNT.key(),
                                exports.getCapacity()));
    }

    /** Throws BUSY if the owner has its share of the heap, and MEMORY_LIMIT_EXCEEDED if waiting would not help. */
    Reservation reserveHeap(QueryOwner owner, boolean isInteractive, long byteCount) {
        checkHeapLimit(byteCount);
        return resizeHeap(heap.openReservation(owner, isInteractive), owner, byteCount);
    }

    ClientHeap openClientHeap(QueryOwner owner, boolean isInteractive, String description) {
        return new ClientHeap(heap.openReservation(owner, isInteractive), heap.getCapacity(), description);
    }

    TransactionHeap openTransactionHeap(QueryOwner owner, String description) {
        return new SessionTransactionHeap(
                new ClientHeap(
                        transactionHeap.openReservation(owner, /* isInteractive= */ false),
                        transactionHeap.getCapacity(),
                        description),
                openClientHeap(owner, /* isInteractive= */ false, description));
    }

    /** Throws MEMORY_LIMIT_EXCEEDED if no query may take {@code byteCount}. */
    void checkHeapLimit(long byteCount) {
        if (byteCount > heap.getCapacity() / 2) {
            throw new ZaffreException(ErrorCode.MEMORY_LIMIT_EXCEEDED, describeHeapExcess(byteCount, "half"));
        }
    }

    /** Runs {@code planning}, and reserves its heap as that grows. It fails like {@link #reserveHeap}. */
    <T> T runPlanning(QueryOwner owner, Supplier<T> planning) {
        try (Reservation reservation = heap.openReservation(owner, /* isInteractive= */ false)) {
            return createBudget(byteCount -> resizeHeap(reservation, owner, byteCount))
                    .runPlanning(planning);
        }
    }

    PlanningBudget createBudget(LongConsumer reserveHeap) {
        return new PlanningBudget(heap.getCapacity() / 2, "half of " + QuerySettings.HEAP_LIMIT.key(), reserveHeap);
    }

    private Reservation resizeHeap(Reservation reservation, QueryOwner owner, long byteCount) {
        return resizeOrRefuse(
                reservation,
                byteCount,
                () -> describeHeapExcess(byteCount, "the share that user " + owner.user() + " has left"));
    }

    private String describeHeapExcess(long byteCount, String share) {
        return "The statement and its plan need about %s, which exceeds %s of %s=%s"
                .formatted(
                        formatSize(byteCount), share, QuerySettings.HEAP_LIMIT.key(), formatSize(heap.getCapacity()));
    }

    private static Reservation resizeOrRefuse(Reservation reservation, long amount, Supplier<String> message) {
        if (!reservation.tryResize(amount)) {
            reservation.close();
            throw new ZaffreException(ErrorCode.BUSY, message.get());
        }
        return reservation;
    }
}
