package dev.zaffre.lookup;

import dev.zaffre.common.EventClock;
import dev.zaffre.lookup.table.PackedRowTable;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Divides a worker's memory for cached rows among its members, in pages. Once it is used up, a member grows at the
 * expense of one that is much larger or has been idle. It holds no lock, so members may call it under their own.
 */
final class CacheBudget {
    /** A member counts as twice its size for each such period in which it was not probed. */
    private static final double IDLE_DOUBLING_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** Keeps two busy members from taking the same page from each other in turn. */
    private static final double MIN_WEIGHT_RATIO = 1.25;

    interface Member {
        int getPageCount();

        long getLastProbeNanos();

        /** Frees a page and returns true, unless the member has only one or is being changed. */
        boolean tryFreePage();
    }

    private final EventClock clock;
    private final List<Member> members = new CopyOnWriteArrayList<>();
    private final Semaphore freePages;
    private final long maxByteCount;

    CacheBudget(EventClock clock, long maxByteCount) {
        this.clock = clock;
        this.maxByteCount = maxByteCount;
        freePages = new Semaphore(Math.clamp(maxByteCount / PackedRowTable.PAGE_BYTE_COUNT, 1, Integer.MAX_VALUE));
    }

    /** Returns the time by which the members date their probes. */
    long getNanos() {
        return clock.getNanos();
    }

    /** Returns the most rows that any cache can hold. */
    long getMaxRowCount() {
        return maxByteCount / Long.BYTES;
    }

    /** Gives {@code member} its first page, and returns false if there is none. */
    boolean tryAddMember(Member member) {
        return tryAcquirePage(member) && members.add(member);
    }

    void removeMember(Member member, int pageCount) {
        members.remove(member);
        freePages.release(pageCount);
    }

    boolean tryAcquirePage(Member requester) {
        if (freePages.tryAcquire()) {
            return true;
        }
        long nowNanos = clock.getNanos();
        Member victim = null;
        double victimWeight = MIN_WEIGHT_RATIO * (requester.getPageCount() + 1);
        for (Member member : members) {
            double weight =
                    member.getPageCount() * Math.pow(2, (nowNanos - member.getLastProbeNanos()) / IDLE_DOUBLING_NANOS);
            if (!member.equals(requester) && member.getPageCount() > 1 && weight > victimWeight) {
                victim = member;
                victimWeight = weight;
            }
        }
        return victim != null && victim.tryFreePage();
    }
}
