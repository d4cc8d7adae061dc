package dev.zaffre.coordinator.admission;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.zaffre.common.UsageLedger;

/** A capacity that is divided by a {@link UsageLedger}, and of which a tenth is reserved for interactive work. Thread-safe. */
public final class FairQuota {
    private final long capacity;

    /** Each class has its own ledger, so that a user's batch work takes nothing from that user's interactive share. */
    @GuardedBy("this")
    private final UsageLedger interactiveLedger = new UsageLedger();

    @GuardedBy("this")
    private final UsageLedger batchLedger = new UsageLedger();

    public FairQuota(long capacity) {
        this.capacity = capacity;
    }

    /** Returns an empty reservation, which the caller closes. */
    public synchronized Reservation openReservation(QueryOwner owner, boolean isInteractive) {
        return isInteractive
                ? new Reservation(owner.openAccount(interactiveLedger), capacity)
                : new Reservation(owner.openAccount(batchLedger), capacity - capacity / 10);
    }

    public long getCapacity() {
        return capacity;
    }

    public synchronized long getReservedAmount() {
        return interactiveLedger.getTotalAmount() + batchLedger.getTotalAmount();
    }

    /** A part of the capacity. */
    public final class Reservation implements AutoCloseable {
        private final UsageLedger.Account account;
        private final long classLimit;

        private Reservation(UsageLedger.Account account, long classLimit) {
            this.account = account;
            this.classLimit = classLimit;
        }

        /** Returns false, and changes nothing, if growing to {@code amount} would exceed the owner's share. */
        public boolean tryResize(long amount) {
            synchronized (FairQuota.this) {
                long growth = amount - account.getAmount();
                if (growth > 0 && getReservedAmount() + growth + account.getHeadroom() > classLimit) {
                    return false;
                }
                account.setAmount(amount);
                return true;
            }
        }

        /** It is idempotent. */
        @Override
        public void close() {
            synchronized (FairQuota.this) {
                account.close();
            }
        }
    }
}
