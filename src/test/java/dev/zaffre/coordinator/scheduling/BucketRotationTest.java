package dev.zaffre.coordinator.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.zaffre.dispatch.layout.ReadUnit;
import dev.zaffre.dispatch.layout.WorkerNumbering;
import dev.zaffre.dispatch.layout.WorkerStates;
import dev.zaffre.table.metadata.Split;
import dev.zaffre.table.placement.BucketPlacement;
import dev.zaffre.table.replica.CopySets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BucketRotationTest {
    private static final int WORKER_COUNT = 300;
    private static final int SCAN_COUNT = 6;
    private static final List<String> WORKER_IDS =
            IntStream.range(0, WORKER_COUNT).mapToObj("w%03d"::formatted).toList();
    private static final WorkerNumbering NUMBERING = new WorkerNumbering(WORKER_IDS);

    private final BucketRotation rotation = new BucketRotation();

    @ParameterizedTest
    @CsvSource({"1, 3", "16, 48", "100, 300", "150, 300", "299, 300", "300, 300"})
    void everyHolderTakesPartButReadsOneBucketAtMost(int bucketCount, int expectedReaderCount) {
        Multiset<Integer> readers = countReads(assignBuckets(bucketCount), createStates(new BitSet()));

        assertThat(readers.elementSet()).hasSize(expectedReaderCount);
    }

    @Test
    void theHoldersOfABucketShareItsScansEvenly() {
        Multiset<Integer> readers = countReads(assignBuckets(16), createStates(new BitSet()));

        assertThat(readers.entrySet()).allMatch(reader -> reader.getCount() == SCAN_COUNT / 3);
    }

    @Test
    void aSlowHolderIsSkippedUnlessOneHolderWouldGetAllScans() {
        List<List<String>> buckets = assignBuckets(1);
        List<Integer> holders = NUMBERING.findIndexes(buckets.getFirst());
        BitSet slowWorkers = new BitSet();

        slowWorkers.set(holders.get(0));
        assertThat(countReads(buckets, createStates(slowWorkers)).elementSet())
                .hasSameElementsAs(holders.subList(1, 3));
        slowWorkers.set(holders.get(1));
        assertThat(countReads(buckets, createStates(slowWorkers)).elementSet()).hasSameElementsAs(holders);
    }

    @Test
    void aLostHolderLeavesItsScansToBothOthers() {
        List<List<String>> buckets = assignBuckets(1);
        List<Integer> holders = NUMBERING.findIndexes(buckets.getFirst());
        WorkerStates workers = createStates(new BitSet());
        workers.shares()[holders.getFirst()] = WorkerStates.LOST;

        assertThat(countReads(buckets, workers).elementSet()).hasSameElementsAs(holders.subList(1, 3));
    }

    @Test
    void theBucketsOfAvoidedWorkersAreSpreadOverBothNeighbors() {
        List<List<String>> buckets = assignBuckets(WORKER_COUNT);
        WorkerStates workers = createStates(new BitSet());
        IntStream.of(10, 20, 22, 23).forEach(index -> workers.shares()[index] = WorkerStates.AVOIDED);
        Multiset<Integer> readers = HashMultiset.create();

        for (int scan = 0; scan < SCAN_COUNT; scan++) {
            Multiset<Integer> scanReaders = HashMultiset.create(listReaders(buckets, workers));
            assertThat(scanReaders.entrySet()).allMatch(reader -> reader.getCount() <= 2);
            readers.addAll(scanReaders);
        }

        assertThat(readers.count(9)).isEqualTo(readers.count(11)).isEqualTo(SCAN_COUNT * 3 / 2);
    }

    private List<Integer> listReaders(List<List<String>> buckets, WorkerStates workers) {
        Map<Integer, Integer> holderIndexes = rotation.chooseHolders("t", buckets, NUMBERING, workers);
        return IntStream.range(0, buckets.size())
                .mapToObj(bucket -> workers.chooseHolder(
                        NUMBERING.findIndexes(buckets.get(bucket)),
                        ReadUnit.of(new Split(0, 0, 0, 1), bucket, false, holderIndexes)))
                .toList();
    }

    private Multiset<Integer> countReads(List<List<String>> buckets, WorkerStates workers) {
        Multiset<Integer> readers = HashMultiset.create();
        for (int scan = 0; scan < SCAN_COUNT; scan++) {
            List<Integer> scanReaders = listReaders(buckets, workers);
            assertThat(scanReaders).doesNotHaveDuplicates();
            readers.addAll(scanReaders);
        }
        return readers;
    }

    private static List<List<String>> assignBuckets(int bucketCount) {
        return BucketPlacement.assignBuckets("t", bucketCount, 3, CopySets.withoutRacks(WORKER_IDS));
    }

    private static WorkerStates createStates(BitSet slowWorkers) {
        byte[] shares = new byte[WORKER_COUNT];
        Arrays.fill(shares, WorkerStates.FULL_SHARE);
        return new WorkerStates(shares, shares.clone(), slowWorkers.toByteArray());
    }
}
