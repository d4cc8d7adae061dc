package dev.zaffre.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.Configuration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class QueryAllowanceTest {
    private static final long GIGABYTE = 1L << 30;

    @Test
    void fullCachesAndQueriesLeaveASmallMachineItsHeapAndSystem() {
        Configuration configuration = new Configuration(Map.of("node.memory", "4GB"));
        QueryAllowance allowance = QueryAllowance.create(configuration, GIGABYTE / 2);
        long queryBytes = configuration.get(WorkerSettings.MEMORY_LIMIT);
        long cacheBytes = configuration.get(WorkerSettings.CACHE_LIMIT) - allowance.computeBorrowedBytes(queryBytes);

        assertThat(queryBytes + cacheBytes).isEqualTo(5 * GIGABYTE / 2);
        assertThat(allowance.computeBorrowedBytes(GIGABYTE / 2)).isZero();
    }

    @Test
    void queriesOfALargeMachineBorrowNothing() {
        Configuration configuration = new Configuration(Map.of("node.memory", "16GB"));

        assertThat(QueryAllowance.create(configuration, GIGABYTE)
                        .computeBorrowedBytes(configuration.get(WorkerSettings.MEMORY_LIMIT)))
                .isZero();
    }
}
