package dev.zaffre.bench.load;

import com.google.common.collect.Comparators;
import dev.zaffre.bench.data.LivePlan;
import dev.zaffre.bench.workload.ChangeKind;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What the live mix adds to the steady one.
 *
 * @param adHocRate ad hoc queries per second
 * @param adHocCheckInterval the oracle checks one in this many answers of each ad hoc template, starting with the first; 0 checks none
 * @param kinds the changes that this client makes
 * @param batchRowCount the sales that each writer commits every second
 * @param changedProductCount the products of one product change
 * @param restoresTables the run ends by restoring the generated rows, which the oracle of a later run expects
 */
public record LiveOptions(
        double adHocRate,
        int adHocCheckInterval,
        Set<ChangeKind> kinds,
        int writerCount,
        int batchRowCount,
        int changedProductCount,
        boolean restoresTables) {
    /** Returns the time between two changes of a serial kind, which a short run shortens so that it has two. */
    public static Duration getInterval(ChangeKind kind, MixOptions options) {
        return Comparators.min(kind.getInterval(), options.duration().dividedBy(2));
    }

    /** Returns the arrivals of a serial kind, from the start of the measured period. The kinds have different phases. */
    List<Duration> listArrivals(ChangeKind kind, MixOptions options) {
        Duration interval = getInterval(kind, options);
        List<ChangeKind> allKinds = List.of(ChangeKind.values());
        Duration phase = interval.multipliedBy(allKinds.indexOf(kind)).dividedBy(allKinds.size());
        return Stream.iterate(
                        phase, time -> kinds.contains(kind) && time.compareTo(options.duration()) < 0, interval::plus)
                .toList();
    }

    LivePlan createPlan(MixOptions options) {
        int batchCount =
                Math.toIntExact(options.warmUp().plus(options.duration()).toSeconds() + 1);
        return new LivePlan(
                options.seed(),
                batchRowCount,
                batchCount,
                changedProductCount,
                listArrivals(ChangeKind.ERASURE, options).size());
    }
}
