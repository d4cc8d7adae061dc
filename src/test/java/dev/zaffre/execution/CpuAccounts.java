package dev.zaffre.execution;

import java.time.Duration;

/** Lets tests of other packages make a query look long-running. */
public final class CpuAccounts {
    private CpuAccounts() {}

    public static void addCpuTime(CpuAccount account, Duration duration) {
        account.add(duration.toNanos());
    }
}
