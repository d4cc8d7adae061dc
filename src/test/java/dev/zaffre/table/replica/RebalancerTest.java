package dev.zaffre.table.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RebalancerTest {
    private static final int FILE_COUNT = 600;

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 2", "3, 1", "3, 2", "3, 3", "8, 2", "20, 2", "20, 3"})
    void addedWorkersTakeTheirShareOfEveryRangeWithinTheCopySets(int workerCount, int replicaCount) {
        List<List<String>> files = placeFiles(workerCount, replicaCount);
        for (int count = workerCount + 1; count <= workerCount + 3; count++) {
            String addedId = listWorkerIds(count).getLast();
            List<List<String>> previous = files;
            files = includeLastWorker(previous, listWorkerIds(count));

            assertBalanced(files, listWorkerIds(count), replicaCount);
            assertFewCopies(countNewCopies(previous, files), countFiles(files, addedId), count);
            assertThat(includeLastWorker(files, listWorkerIds(count))).isEqualTo(files);
        }
    }

    @ParameterizedTest
    @CsvSource({"2, 1", "3, 2", "4, 2", "4, 3", "8, 2", "20, 2", "20, 3"})
    void theFilesOfADrainedWorkerSpreadOverTheOthers(int workerCount, int replicaCount) {
        List<List<String>> previous = placeFiles(workerCount, replicaCount);
        List<String> remainingIds = listWorkerIds(workerCount).subList(1, workerCount);
        Rebalancer rebalancer = new Rebalancer(CopySets.withoutRacks(remainingIds));

        List<List<String>> files = previous.stream()
                .map(workerIds -> rebalancer.replaceWorkers(workerIds))
                .toList();

        assertBalanced(files, remainingIds, replicaCount);
        assertFewCopies(countNewCopies(previous, files), countFiles(previous, "worker-00"), workerCount - 1);
    }

    /** In a ring of several copy sets, the other copies of a file follow its first. */
    private static void assertFewCopies(long copyCount, long minimumCount, int workerCount) {
        assertThat(copyCount).isBetween(minimumCount, workerCount <= 5 ? minimumCount : 2 * minimumCount);
    }

    /** Checks the last files, which are the hot ones of a table that is clustered by date. */
    private static void assertBalanced(List<List<String>> files, List<String> workerIds, int replicaCount) {
        assertThat(files)
                .allSatisfy(ids -> assertThat(ids)
                        .hasSize(replicaCount)
                        .doesNotHaveDuplicates()
                        .isSubsetOf(CopySets.withoutRacks(workerIds).listCopySet(ids.getFirst(), replicaCount)));
        int filesPerWorker = 5;
        List<List<String>> range = files.subList(FILE_COUNT - filesPerWorker * workerIds.size(), FILE_COUNT);
        for (String workerId : workerIds) {
            assertThat(range.stream()
                            .filter(ids -> ids.getFirst().equals(workerId))
                            .count())
                    .as("first replicas on %s", workerId)
                    .isBetween(filesPerWorker - 2L, filesPerWorker + 2L);
            long share = (long) FILE_COUNT * replicaCount / workerIds.size();
            assertThat(countFiles(files, workerId)).as(workerId).isBetween(share * 9 / 10, share * 11 / 10);
        }
    }

    private static List<List<String>> includeLastWorker(List<List<String>> files, List<String> workerIds) {
        Rebalancer rebalancer = new Rebalancer(CopySets.withoutRacks(workerIds));
        return files.stream()
                .map(ids -> rebalancer.includeWorker(ids, workerIds.getLast()))
                .toList();
    }

    private static long countFiles(List<List<String>> files, String workerId) {
        return files.stream().filter(ids -> ids.contains(workerId)).count();
    }

    private static long countNewCopies(List<List<String>> previous, List<List<String>> next) {
        return IntStream.range(0, FILE_COUNT)
                .mapToLong(index -> next.get(index).stream()
                        .filter(id -> !previous.get(index).contains(id))
                        .count())
                .sum();
    }

    private static List<List<String>> placeFiles(int workerCount, int replicaCount) {
        CopySets ring = CopySets.withoutRacks(listWorkerIds(workerCount));
        return IntStream.range(0, FILE_COUNT)
                .mapToObj(index -> ring.selectWorkers(
                        ring.getWorkerIds().get(index % workerCount), index / workerCount, replicaCount))
                .toList();
    }

    private static List<String> listWorkerIds(int count) {
        return IntStream.range(0, count).mapToObj("worker-%02d"::formatted).toList();
    }
}
