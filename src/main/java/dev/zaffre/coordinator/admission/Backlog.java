package dev.zaffre.coordinator.admission;

import com.google.common.cache.CacheBuilder;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.EventClock;
import dev.zaffre.common.UsageLedger;
import dev.zaffre.common.UsageLedger.Account;
import dev.zaffre.common.ZaffreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The admitted queries that wait for one resource or use it. It admits as many as complete within a limit, at a rate that they have
 * achieved. That rate includes every cause, such as cold workers or other coordinators. A further query is <i>deferred</i>: it waits
 * unadmitted until completions make room, so a burst is judged by its own rate; journal/deferred-admission.md. Thread-safe.
 */
public final class Backlog {
    /** This many queries are always admitted, because a few slow ones say little about the next one. */
    static final int MIN_COUNT = 16;

    /** Like {@link #MIN_COUNT}, for a statement that the backlog does not contain. It may be far cheaper than those that it does. */
    static final int MIN_UNRELATED_COUNT = 64;

    /** Like {@link #MIN_COUNT}, for an application in an overload whose refusals leave more than the usual load. */
    private static final int MIN_EXCESS_COUNT = 3;

    /** The workers delay an expensive query more than the mean one, so that gets only this part of the maximum delay. */
    private static final double MEAN_DELAY_FRACTION = 0.5;

    /** A query is deferred until this part of the limit has passed since its submission, and well within a client's timeout. */
    private static final double DEFERRAL_FRACTION = 2.0 / 3;

    private static final double MAX_DEFERRAL_SECONDS = 10;
    private static final Duration DEFERRAL_CHECK_INTERVAL = Duration.ofMillis(100);

    /** An overload ends this long after its last refusal. */
    private static final double RECOVERY_SECONDS = 4;

    /** Without deferrals, a steady excess is refused once a query has waited for the limit divided by this. */
    private static final double STEADY_EXTRAPOLATION_FACTOR = 6;

    private static final int MAX_APPLICATION_COUNT = 10_000;

    /**
     * The counts below which no query is refused.
     *
     * @param refusal for the wait of the admitted queries
     * @param deferral for their rate
     * @param overload for the short limit of a surge or an overload
     */
    record MinCounts(int refusal, int deferral, int overload) {
        /** Creates the counts of a backlog that has no deferrals. */
        MinCounts(int refusal) {
            this(refusal, Integer.MAX_VALUE, refusal);
        }
    }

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

    /** The application that was served last is last. */
    @GuardedBy("this")
    private final SequencedMap<BacklogMeter, SequencedSet<Entry>> deferralsByApplication = new LinkedHashMap<>();

    /** Counts the admitted and the deferred queries. */
    @GuardedBy("this")
    private final UsageLedger demand = new UsageLedger();

    @GuardedBy("this")
    private MinCounts minCounts = new MinCounts(MIN_COUNT);

    @GuardedBy("this")
    private boolean refusesSteadyExcess;

    @GuardedBy("this")
    private double overloadEndSeconds;

    @GuardedBy("this")
    private boolean isCheckScheduled;

    /** Creates a backlog whose limit is always {@code maxWait}. */
    Backlog(EventClock clock, Duration maxWait) {
        this(clock, maxWait, Duration.ZERO, null);
    }

    /** In a surge of {@code load} or an overload, the limit is {@code maxDelay} above the usual response time. */
    Backlog(EventClock clock, Duration maxWait, Duration maxDelay, @Nullable InteractiveLoad load) {
        this.clock = clock;
        this.load = load;
        originNanos = clock.getNanos();
        maxWaitSeconds = maxWait.toNanos() / 1e9;
        maxDelaySeconds = maxDelay.toNanos() / 1e9;
        total = new BacklogMeter(maxDelaySeconds);
    }

    /** Creates a backlog that defers no query, and so refuses one as soon as the rate of completions shows that it would be late. */
    static Backlog createForWrites(EventClock clock, Duration maxWait) {
        Backlog backlog = new Backlog(clock, maxWait);
        synchronized (backlog) {
            backlog.refusesSteadyExcess = true;
        }
        return backlog;
    }

    synchronized void setMinCounts(MinCounts counts) {
        minCounts = counts;
    }

    /**
     * Returns whether a new query of {@code owner} is refused without a deferral: because admitted ones have waited for too long, or
     * because an overload leaves it no room.
     */
    synchronized boolean refusesQuery(QueryOwner owner) {
        double nowSeconds = advanceTime();
        BacklogMeter application = getMeter(owner);
        boolean isOverdue = isOverdue(application, nowSeconds);
        if (!isOverdue && !isOverdue(total, nowSeconds) && !isOverloaded(nowSeconds)) {
            return false;
        }
        try (Account account = owner.openAccount(demand)) {
            account.setAmount(1);
            if (hasTypicalDemand(account)
                    && (isOverdue
                            || isOverdue(total, nowSeconds)
                            || !hasRoom(owner, application, account, maxWaitSeconds, nowSeconds))) {
                overloadEndSeconds = nowSeconds + RECOVERY_SECONDS;
                return true;
            }
            return isOverdue;
        }
    }

    /** Adds a query that was submitted {@code age} ago, and is admitted or deferred. The caller closes the result. */
    Entry requestAdmission(QueryOwner owner, Duration age) {
        Entry entry;
        synchronized (this) {
            double nowSeconds = advanceTime();
            entry = new Entry(owner, getMeter(owner), nowSeconds - age.toNanos() / 1e9);
            if (load != null) {
                load.recordSubmission(
                        (int) demand.getTotalAmount(), isDelayed(entry.application, nowSeconds), nowSeconds);
            }
            if ((deferralsByApplication.containsKey(entry.application) && !prefersNewest(nowSeconds))
                    || !hasRoom(entry, nowSeconds)) {
                deferralsByApplication
                        .computeIfAbsent(entry.application, _ -> new LinkedHashSet<>())
                        .add(entry);
                scheduleCheck();
                return entry;
            }
            admitEntry(entry, nowSeconds);
        }
        entry.admission.complete(true);
        return entry;
    }

    /** Adds a query that needs no admission. The caller closes the result. */
    synchronized Entry addQuery(QueryOwner owner) {
        double nowSeconds = advanceTime();
        Entry entry = new Entry(owner, getMeter(owner), nowSeconds);
        admitEntry(entry, nowSeconds);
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
    private void admitEntry(Entry entry, double nowSeconds) {
        entry.isAdmitted = true;
        boolean hasShortLimit = hasShortLimit(nowSeconds);
        // In an excess, the queries of other coordinators delay even a single one.
        int maxBaselineCount = hasShortLimit && exceedsUsualLoad() ? -1 : BacklogMeter.MAX_UNDELAYED_COUNT;
        total.addQuery(entry, hasShortLimit ? maxBaselineCount : MIN_COUNT - 1, nowSeconds);
        entry.application.addQuery(entry, maxBaselineCount, nowSeconds);
    }

    @GuardedBy("this")
    private boolean hasRoom(Entry entry, double nowSeconds) {
        return hasRoom(
                entry.owner,
                entry.application,
                entry.account,
                entry.submissionSeconds + maxWaitSeconds - nowSeconds,
                nowSeconds);
    }

    /** An owner whose demand is small waits only for the backlog of its own application. */
    @GuardedBy("this")
    private boolean hasRoom(
            QueryOwner owner, BacklogMeter application, Account account, double remainingSeconds, double nowSeconds) {
        boolean isUnrelated = owner.isAdHoc() || application.getCount() == 0;
        int minCount = Math.max(minCounts.deferral(), isUnrelated ? MIN_UNRELATED_COUNT : 0);
        return completesWithin(application, minCount, remainingSeconds, nowSeconds)
                && ((completesWithin(total, minCount, remainingSeconds, nowSeconds)
                                && !(hasShortLimit(nowSeconds) && exceedsShortLimit(application, nowSeconds)))
                        || !hasTypicalDemand(account));
    }

    private static boolean completesWithin(BacklogMeter meter, int minCount, double seconds, double nowSeconds) {
        return meter.getCount() < minCount || meter.completesWithin(seconds, nowSeconds);
    }

    /** It needs a minimum count, so that an overload ends although queries stay slow for another reason. */
    @GuardedBy("this")
    private boolean exceedsShortLimit(BacklogMeter application, double nowSeconds) {
        int minCount = exceedsUsualLoad() ? MIN_EXCESS_COUNT : MIN_COUNT;
        return (total.getCount() >= minCounts.overload() || application.getCount() >= minCount)
                && (total.isDelayed(MEAN_DELAY_FRACTION, nowSeconds) || application.isDelayed(1, nowSeconds));
    }

    @GuardedBy("this")
    private boolean isDelayed(BacklogMeter application, double nowSeconds) {
        return total.getCount() >= minCounts.overload()
                && (total.hasConfirmedDelay(nowSeconds) || application.hasConfirmedDelay(nowSeconds));
    }

    @GuardedBy("this")
    private boolean isOverdue(BacklogMeter meter, double nowSeconds) {
        return meter.getCount() >= minCounts.refusal()
                && (meter.estimateConfirmedResponse(nowSeconds) > maxWaitSeconds
                        || (refusesSteadyExcess
                                && meter.estimateSteadyResponse(STEADY_EXTRAPOLATION_FACTOR, nowSeconds)
                                        > maxWaitSeconds));
    }

    /** Returns whether {@code account} has at least half of the mean demand of users and of its user's applications. */
    @GuardedBy("this")
    private boolean hasTypicalDemand(Account account) {
        return 2 * account.getUserAmount() * demand.getUserCount() >= demand.getTotalAmount()
                && 2 * account.getApplicationAmount() * account.getApplicationCount() >= account.getUserAmount();
    }

    @GuardedBy("this")
    private boolean isOverloaded(double nowSeconds) {
        return nowSeconds < overloadEndSeconds;
    }

    @GuardedBy("this")
    private boolean hasShortLimit(double nowSeconds) {
        return load != null && (load.isSurging() || isOverloaded(nowSeconds));
    }

    @GuardedBy("this")
    private boolean exceedsUsualLoad() {
        return load != null && load.exceedsUsualLoad();
    }

    /** In a steep surge, only the newest queries can still be fast. */
    @GuardedBy("this")
    private boolean prefersNewest(double nowSeconds) {
        return load != null && load.isSurgeSteep(nowSeconds);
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
            if (load.hasLastingSurge()) {
                overloadEndSeconds = nowSeconds + RECOVERY_SECONDS;
            }
            load.advanceTime(total, isOverloaded(nowSeconds), nowSeconds);
        }
        return nowSeconds;
    }

    @GuardedBy("this")
    private void scheduleCheck() {
        if (!isCheckScheduled && !deferralsByApplication.isEmpty()) {
            isCheckScheduled = true;
            var _ = clock.schedule(DEFERRAL_CHECK_INTERVAL, this::checkDeferrals);
        }
    }

    private void checkDeferrals() {
        List<Entry> decidedEntries;
        synchronized (this) {
            double nowSeconds = advanceTime();
            decidedEntries = new ArrayList<>(refuseDeferred(nowSeconds));
            decidedEntries.addAll(admitDeferred(nowSeconds));
            isCheckScheduled = false;
            scheduleCheck();
        }
        notifySubmitters(decidedEntries);
    }

    /** Refuses the queries whose deferral has ended, which starts an overload. In one, a typical demand is not deferred. */
    @GuardedBy("this")
    private List<Entry> refuseDeferred(double nowSeconds) {
        double minSubmissionSeconds = nowSeconds - Math.min(MAX_DEFERRAL_SECONDS, DEFERRAL_FRACTION * maxWaitSeconds);
        List<Entry> entries = new ArrayList<>();
        for (SequencedSet<Entry> deferrals : deferralsByApplication.values()) {
            boolean isTypical = hasTypicalDemand(deferrals.getFirst().account);
            boolean refusesAll = isTypical && isOverloaded(nowSeconds);
            for (Entry entry : deferrals) {
                if (refusesAll || entry.submissionSeconds <= minSubmissionSeconds) {
                    entries.add(entry);
                    overloadEndSeconds = isTypical ? nowSeconds + RECOVERY_SECONDS : overloadEndSeconds;
                }
            }
        }
        for (Entry entry : entries) {
            closeEntry(entry, /* isCompleted= */ false, nowSeconds);
        }
        return entries;
    }

    /** Admits the queries that have room, one of each application in turn. */
    @GuardedBy("this")
    private List<Entry> admitDeferred(double nowSeconds) {
        List<Entry> entries = new ArrayList<>();
        for (int skippedCount = 0; skippedCount < deferralsByApplication.size(); ) {
            Map.Entry<BacklogMeter, SequencedSet<Entry>> first = deferralsByApplication.firstEntry();
            deferralsByApplication.putLast(first.getKey(), first.getValue());
            Entry entry = prefersNewest(nowSeconds)
                    ? first.getValue().getLast()
                    : first.getValue().getFirst();
            if (hasRoom(entry, nowSeconds)) {
                removeDeferral(entry);
                admitEntry(entry, nowSeconds);
                entries.add(entry);
                skippedCount = 0;
            } else {
                skippedCount++;
            }
        }
        return entries;
    }

    @GuardedBy("this")
    private void removeDeferral(Entry entry) {
        deferralsByApplication.computeIfPresent(
                entry.application, (_, deferrals) -> deferrals.remove(entry) && deferrals.isEmpty() ? null : deferrals);
    }

    /** The caller may be an execution thread, or be completing an admitted query. */
    private void notifySubmitters(List<Entry> entries) {
        if (!entries.isEmpty()) {
            clock.execute(() -> entries.forEach(entry -> entry.admission.complete(entry.isAdmitted)));
        }
    }

    @GuardedBy("this")
    private void closeEntry(Entry entry, boolean isCompleted, double nowSeconds) {
        entry.isClosed = true;
        entry.account.close();
        if (!entry.isAdmitted) {
            removeDeferral(entry);
            return;
        }
        total.removeQuery(entry, isCompleted, nowSeconds);
        entry.application.removeQuery(entry, isCompleted, nowSeconds);
        if (load != null) {
            load.recordEnd(total, isCompleted);
        }
    }

    private void removeEntry(Entry entry, boolean isCompleted) {
        List<Entry> admittedEntries;
        synchronized (this) {
            if (entry.isClosed) {
                return;
            }
            double nowSeconds = advanceTime();
            closeEntry(entry, isCompleted, nowSeconds);
            admittedEntries = admitDeferred(nowSeconds);
        }
        notifySubmitters(admittedEntries);
    }

    /** One query of the backlog. Only the first call of {@link #complete} or {@link #close} has an effect. */
    public final class Entry implements AutoCloseable {
        private final QueryOwner owner;
        private final BacklogMeter application;
        private final Account account;
        private final double submissionSeconds;
        private final CompletableFuture<Boolean> admission = new CompletableFuture<>();

        private volatile boolean isAdmitted;
        private volatile boolean isClosed;

        @SuppressWarnings("GuardedBy") // Its callers hold the lock.
        private Entry(QueryOwner owner, BacklogMeter application, double submissionSeconds) {
            this.owner = owner;
            this.application = application;
            this.submissionSeconds = submissionSeconds;
            account = owner.openAccount(demand);
            account.setAmount(1);
        }

        /** Returns the outcome of {@link #requestAdmission}. It never completes if a deferred query is closed. */
        public CompletableFuture<?> whenAdmitted(Supplier<ZaffreException> createRefusal) {
            return admission.thenAccept(hasRoom -> {
                if (!hasRoom) {
                    throw createRefusal.get();
                }
            });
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
