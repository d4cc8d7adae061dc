package dev.zaffre.common;

import java.util.HashMap;
import java.util.Map;

/**
 * Records how much of one resource each user and each of a user's applications holds. The more an owner holds, the more
 * headroom it must leave free. So no owner exhausts the resource, and freed units go to those that hold the least.
 * Not thread-safe.
 */
public final class UsageLedger {
    private static final int USER_HEADROOM_DIVISOR = 8;
    private static final int APPLICATION_HEADROOM_DIVISOR = 16;

    private final Map<String, UserUsage> usageByUser = new HashMap<>();
    private long totalAmount;

    /** Opens an empty account. The headroom that {@code user} must leave is inversely proportional to {@code weight}. */
    public Account openAccount(String user, int weight, int application) {
        return new Account(user, weight, application);
    }

    public long getTotalAmount() {
        return totalAmount;
    }

    /** Returns the number of users that have an open account. */
    public int getUserCount() {
        return usageByUser.size();
    }

    private static final class UserUsage {
        final Map<Integer, ApplicationUsage> usageByApplication = new HashMap<>();
        long amount;
    }

    private static final class ApplicationUsage {
        int accountCount;
        long amount;
    }

    /** What one query or request holds. */
    public final class Account implements AutoCloseable {
        private final String user;
        private final int weight;
        private final int application;
        private final UserUsage userUsage;
        private final ApplicationUsage applicationUsage;
        private long amount;
        private boolean isClosed;

        private Account(String user, int weight, int application) {
            this.user = user;
            this.weight = weight;
            this.application = application;
            userUsage = usageByUser.computeIfAbsent(user, _ -> new UserUsage());
            applicationUsage = userUsage.usageByApplication.computeIfAbsent(application, _ -> new ApplicationUsage());
            applicationUsage.accountCount++;
        }

        public long getAmount() {
            return amount;
        }

        /** It does nothing once the account is closed. */
        public void setAmount(long newAmount) {
            long change = isClosed ? 0 : newAmount - amount;
            amount += change;
            applicationUsage.amount += change;
            userUsage.amount += change;
            totalAmount += change;
        }

        public long getUserAmount() {
            return userUsage.amount;
        }

        public long getApplicationAmount() {
            return applicationUsage.amount;
        }

        /** Returns the number of the user's applications that have an open account. */
        public int getApplicationCount() {
            return userUsage.usageByApplication.size();
        }

        /** Returns the amount that must stay free when this account grows. */
        public long getHeadroom() {
            return (userUsage.amount / USER_HEADROOM_DIVISOR + applicationUsage.amount / APPLICATION_HEADROOM_DIVISOR)
                    / weight;
        }

        /** Releases the amount. It is idempotent. */
        @Override
        public void close() {
            if (isClosed) {
                return;
            }
            setAmount(0);
            isClosed = true;
            if (--applicationUsage.accountCount == 0) {
                userUsage.usageByApplication.remove(application);
            }
            if (userUsage.usageByApplication.isEmpty()) {
                usageByUser.remove(user);
            }
        }
    }
}
