package dev.zaffre.coordinator.admission;

import com.google.common.cache.CacheBuilder;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.EventClock;
import dev.zaffre.common.UsageLedger;
import dev.zaffre.common.UsageLedger.Account;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The admitted queries that wait for one resource or use it. It refuses a query whose response time, at the rate at which they
 * complete, would exceed a limit. That rate includes every cause, such as cold workers or other coordinators; journal/admission.md.
 * Thread-safe.
 */
public final class Backlog {
    /** A smaller backlog is no reason to start refusing, because a few slow queries say little about the next one. */
    static final int MIN_COUNT = 16;

    /** Different statements say even less about each other, so a burst of them is refused only at this multiple of that size. */
    private static final int MIXED_COUNT_FACTOR = 5;

    /** The workers delay an expensive query more than the mean one, so that gets only this part of the maximum delay. */
    private static final double MEAN_DELAY_FRACTION = 0.5;

    /** An overload ends this long after its last refusal. */
    private static final double RECOVERY_SECONDS = 10;

    private static final int MAX_APPLICATION_COUNT = 10_000;

    private final EventClock clock;
    private final long originNanos;
    private final double maxWaitSeconds;
    private final double maxDelaySeconds;

    @GuardedBy("this")
    private final @Nullable InteractiveLoad load;

    @GuardedBy("this")
    private final BacklogMeter total;

    @GuardedBy("this")
    private final Map<Object, BacklogMeter> metersByApplication = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_APPLICATION_COUNT)
            .<Object, BacklogMeter>build()
            .asMap();

    @GuardedBy("this")
    private final UsageLedger demand = new UsageLedger();

    @GuardedBy("this")
    private double overloadEndSeconds;

    /** Creates a backlog whose limit is always {@code maxWait}. */
    Backlog(EventClock clock, Duration maxWait) {
        this(clock, maxWait, Duration.ZERO, null);
    }

    /** In an overload, which a refusal or {@code load} starts, the limit is {@code maxDelay} above the usual response time. */
    Backlog(EventClock clock, Duration maxWait, Duration maxDelay, @Nullable InteractiveLoad load) {
        this.clock = clock;
        this.load = load;
        originNanos = clock.getNanos();
        maxWaitSeconds = maxWait.toNanos() / 1e9;
        maxDelaySeconds = maxDelay.toNanos() / 1e9;
        total = new BacklogMeter(maxDelaySeconds);
    }

    boolean refusesQuery(QueryOwner owner, int minCount) {
        return refusesQuery(owner, minCount, MIXED_COUNT_FACTOR * minCount);
    }

    /**
     * Returns whether a new query of {@code owner} must be refused: for the backlog of its application, or for the whole one unless
     * its demand is small. That takes {@code minCount} queries. An overload begins only at {@code minOverloadCount} in all. Its
     * shorter limit takes either count, so that it ends although queries stay slow for another reason.
     */
    synchronized boolean refusesQuery(QueryOwner owner, int minCount, int minOverloadCount) {
        double nowSeconds = advanceTime();
        if (load != null) {
            load.recordSubmission();
        }
        BacklogMeter application = getMeter(owner);
        int mixedCount = MIXED_COUNT_FACTOR * minCount;
        boolean isApplicationFull =
                exceedsLimit(application, minCount, owner.application() == 0 ? mixedCount : minCount, nowSeconds);
        boolean isFull = isApplicationFull
                || exceedsLimit(total, minCount, mixedCount, nowSeconds)
                || ((total.getCount() >= minOverloadCount
                                || (isOverloaded(nowSeconds) && application.getCount() >= minCount))
                        && exceedsOverloadLimit(application, nowSeconds));
        if (!isFull || !hasTypicalDemand(owner)) {
            return isApplicationFull;
        }
        if (load != null) {
            overloadEndSeconds = nowSeconds + RECOVERY_SECONDS;
        }
        return true;
    }

    /** Adds an admitted query. The caller closes the result. */
    synchronized Entry addQuery(QueryOwner owner) {
        double nowSeconds = advanceTime();
        Entry entry = new Entry(getMeter(owner), owner.openAccount(demand));
        entry.account.setAmount(1);
        boolean isLoadLow = !isOverloaded(nowSeconds) && total.getCount() < MIN_COUNT;
        total.addQuery(entry, isLoadLow, nowSeconds);
        entry.application.addQuery(entry, /* isLoadLow= */ false, nowSeconds);
        return entry;
    }

    synchronized int getCount() {
        return total.getCount();
    }

    /** Returns the part of the batch limit, from 0 to 1, that leaves these queries their usual response time. */
    synchronized double getBatchFraction() {
        var _ = advanceTime();
        return load == null ? 1 : load.getBatchFraction(total);
    }

    @GuardedBy("this")
    private boolean exceedsOverloadLimit(BacklogMeter application, double nowSeconds) {
        return isOverloaded(nowSeconds)
                ? total.isDelayed(MEAN_DELAY_FRACTION, nowSeconds) || application.isDelayed(1, nowSeconds)
                : load != null
                        && load.isSurging()
                        && total.hasRisingPeak(nowSeconds)
                        && (total.isGrowing(nowSeconds) || application.isGrowing(nowSeconds));
    }

    private boolean exceedsLimit(BacklogMeter meter, int minCount, int minBurstCount, double nowSeconds) {
        return (meter.getCount() >= minCount && meter.estimateConfirmedResponse(nowSeconds) > maxWaitSeconds)
                || (meter.getCount() >= minBurstCount && meter.estimateUsualResponse(nowSeconds) > maxWaitSeconds);
    }

    /** Returns whether another query would give {@code owner} at least half of the mean demand of users and of its user's applications. */
    @GuardedBy("this")
    private boolean hasTypicalDemand(QueryOwner owner) {
        try (Account account = owner.openAccount(demand)) {
            account.setAmount(1);
            return 2 * account.getUserAmount() * demand.getUserCount() >= demand.getTotalAmount()
                    && 2 * account.getApplicationAmount() * account.getApplicationCount() >= account.getUserAmount();
        }
    }

    @GuardedBy("this")
    private boolean isOverloaded(double nowSeconds) {
        return nowSeconds < overloadEndSeconds;
    }

    @GuardedBy("this")
    private BacklogMeter getMeter(QueryOwner owner) {
        return metersByApplication.computeIfAbsent(owner.getApplicationKey(), _ -> new BacklogMeter(maxDelaySeconds));
    }

    /** Returns the current time in seconds. */
    @GuardedBy("this")
    private double advanceTime() {
        double nowSeconds = (clock.getNanos() - originNanos) / 1e9;
        if (load != null) {
            load.advanceTime(total, isOverloaded(nowSeconds), nowSeconds);
        }
        return nowSeconds;
    }

    private synchronized void removeEntry(Entry entry, boolean isCompleted) {
        if (entry.isClosed) {
            return;
        }
        double nowSeconds = advanceTime();
        entry.isClosed = true;
        entry.account.close();
        total.removeQuery(entry, isCompleted, nowSeconds);
        entry.application.removeQuery(entry, isCompleted, nowSeconds);
        if (load != null) {
            load.recordEnd(total, isCompleted);
        }
    }

    /** One query of the backlog. Only the first call of {@link #complete} or {@link #close} has an effect. */
    public final class Entry implements AutoCloseable {
        private final BacklogMeter application;
        private final Account account;

        private volatile boolean isClosed;

        private Entry(BacklogMeter application, Account account) {
            this.application = application;
            this.account = account;
        }

        /** Removes a query that has been served. */
        public void complete() {
            removeEntry(this, /* isCompleted= */ true);
        }

        /** Removes a query that was cancelled or has failed, and so says nothing about the rate. */
        @Override
        public void close() {
            removeEntry(this, /* isCompleted= */ false);
        }

        public boolean isClosed() {
            return isClosed;
        }
    }
}
