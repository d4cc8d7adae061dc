package dev.zaffre.spool;

import dev.zaffre.common.Units;
import dev.zaffre.common.UsageLedger.Account;
import dev.zaffre.common.Workload;

/**
 * The committed bytes of one result. Guarded by the spool's lock.
 *
 * @param userLimit the bytes that all results of the user may hold
 * @param maxSmallBytes the size up to which the result is small; negative if it was expected to be large
 * @param usage its account among all results
 * @param smallUsage its account among the small results
 */
record SpoolAccount(Workload workload, long userLimit, long maxSmallBytes, Account usage, Account smallUsage) {
    boolean isSmall(long resultBytes) {
        return resultBytes <= maxSmallBytes;
    }

    long getCommittedBytes() {
        return usage.getAmount();
    }

    void setCommittedBytes(long byteCount) {
        usage.setAmount(byteCount);
        smallUsage.setAmount(Math.clamp(maxSmallBytes, 0, byteCount));
    }

    String describeUserLimit() {
        return "spool_limit=%s of resource group %s".formatted(Units.formatSize(userLimit), workload.group());
    }

    void close() {
        usage.close();
        smallUsage.close();
    }
}
