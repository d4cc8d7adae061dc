package dev.zaffre.bench.check;

import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.zaffre.bench.check.ChangeLog.Change;
import dev.zaffre.bench.data.Dataset;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.DayRange;
import dev.zaffre.bench.data.LiveState;
import dev.zaffre.bench.data.Sales;
import dev.zaffre.bench.workload.ChangeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Searches a state of changing tables that explains an answer. An allowed state has every change that was confirmed before the
 * query arrived, none that was sent after its first page, and all or nothing of each other one, which is <i>pending</i>.
 *
 * <p>Concurrent writers allow exponentially many states. Their confirmations are nearly in commit order, so the search takes the
 * subsets of the pending inserts by their number of inversions of that order. An answer that none of the first
 * {@link #MAX_STATE_COUNT} explains is wrong; a limit can never let a wrong answer pass.
 */
final class StateSearch {
    private static final int MAX_STATE_COUNT = 5000;

    private final DatasetSpec spec;
    private final ChangeLog log;
    private final Answer answer;
    private final List<Change> pendingInserts;
    private int stateCount;

    StateSearch(DatasetSpec spec, ChangeLog log, Answer answer) {
        this.spec = spec;
        this.log = log;
        this.answer = answer;
        pendingInserts = listPendingChanges(ChangeKind.INGESTION);
    }

    boolean hasMatchingState() {
        List<Supplier<Evaluation<long[]>>> scans = Lists.cartesianProduct(
                        listPrefixes(ChangeKind.PRODUCT),
                        listPrefixes(ChangeKind.CORRECTION),
                        listPrefixes(ChangeKind.ERASURE))
                .stream()
                .map(prefixes -> ImmutableSet.copyOf(Iterables.concat(prefixes)))
                .sorted(comparingInt(Set::size))
                .<Supplier<Evaluation<long[]>>>map(included -> Suppliers.memoize(() -> scanState(included)))
                .toList();
        long maxInversionCount = (long) pendingInserts.size() * pendingInserts.size() / 4;
        for (int inversionCount = 0;
                inversionCount <= maxInversionCount && stateCount < MAX_STATE_COUNT;
                inversionCount++) {
            for (Supplier<Evaluation<long[]>> scan : scans) {
                if (searchSubsets(scan.get(), new ArrayList<>(), 0, inversionCount)) {
                    return true;
                }
            }
        }
        return false;
    }

    private Evaluation<long[]> scanState(Set<Change> includedChanges) {
        LiveState state = log.createState(
                spec, change -> change.confirmedMs() < answer.arrivalMs() || includedChanges.contains(change));
        return new Oracle(Dataset.create(spec, state)).scanSales(answer.query());
    }

    /**
     * Tries {@code subset} with those further inserts from {@code firstIndex} on that add exactly {@code inversionCount}. An insert
     * adds one inversion for each earlier one that the subset omits, and cannot have been sent after such a one's confirmation.
     */
    private boolean searchSubsets(Evaluation<long[]> scan, List<Change> subset, int firstIndex, int inversionCount) {
        if (inversionCount == 0 && matchesSubset(scan, subset)) {
            return true;
        }
        for (int index = firstIndex;
                index < pendingInserts.size()
                        && index - subset.size() <= inversionCount
                        && stateCount < MAX_STATE_COUNT;
                index++) {
            int omittedCount = index - subset.size();
            if (omittedCount == 0
                    || pendingInserts.get(index).sentMs()
                            <= findFirstOmitted(subset).confirmedMs()) {
                subset.add(pendingInserts.get(index));
                if (searchSubsets(scan, subset, index + 1, inversionCount - omittedCount)) {
                    return true;
                }
                subset.removeLast();
            }
        }
        return false;
    }

    private Change findFirstOmitted(List<Change> subset) {
        int index = 0;
        while (index < subset.size() && subset.get(index).equals(pendingInserts.get(index))) {
            index++;
        }
        return pendingInserts.get(index);
    }

    private boolean matchesSubset(Evaluation<long[]> scan, List<Change> subset) {
        stateCount++;
        return answer.matchesRows(scan.evaluateWith(subset.stream()
                .flatMapToLong(change -> log.getIngestedRows(spec, change).streamRows())
                .toArray()));
    }

    private List<List<Change>> listPrefixes(ChangeKind kind) {
        List<Change> pending = listPendingChanges(kind);
        return IntStream.rangeClosed(0, pending.size())
                .mapToObj(count -> pending.subList(0, count))
                .toList();
    }

    /** Returns none if the query reads no day that they change. */
    private List<Change> listPendingChanges(ChangeKind kind) {
        List<Change> pending = log.changes().stream()
                .filter(change -> change.kind() == kind
                        && change.confirmedMs() >= answer.arrivalMs()
                        && change.sentMs() <= answer.firstPageMs())
                .sorted(comparingLong(Change::confirmedMs).thenComparingInt(Change::index))
                .toList();
        return pending.stream().anyMatch(this::mayChangeAnswer) ? pending : List.of();
    }

    private boolean mayChangeAnswer(Change change) {
        DayRange days = answer.query().getDays();
        return switch (change.kind()) {
            case INGESTION -> days.containsDay(Sales.DAY_COUNT - 1);
            case CORRECTION -> days.containsDay(log.plan().getCorrectedDay(spec, change.index()));
            case PRODUCT, ERASURE -> true;
        };
    }
}
