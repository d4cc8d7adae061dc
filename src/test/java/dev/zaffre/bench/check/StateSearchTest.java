package dev.zaffre.bench.check;

import static dev.zaffre.bench.workload.ChangeKind.CORRECTION;
import static dev.zaffre.bench.workload.ChangeKind.ERASURE;
import static dev.zaffre.bench.workload.ChangeKind.INGESTION;
import static dev.zaffre.bench.workload.ChangeKind.PRODUCT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import dev.zaffre.bench.check.ChangeLog.Change;
import dev.zaffre.bench.data.Dataset;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.LivePlan;
import dev.zaffre.bench.data.LiveState;
import dev.zaffre.bench.data.Sales;
import dev.zaffre.bench.workload.AdHocQuery;
import dev.zaffre.bench.workload.ChangeKind;
import dev.zaffre.bench.workload.QueryKind;
import dev.zaffre.bench.workload.RetailQuery;
import dev.zaffre.bench.workload.WorkloadQuery;
import dev.zaffre.common.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every query arrives at 100 ms, and has its first page at 200 ms. */
class StateSearchTest {
    private static final DatasetSpec SPEC = new DatasetSpec(3, 730 * 300, 60, 20, Sales.DAY_COUNT - 3, null);
    private static final LivePlan PLAN = new LivePlan(1, 20, 1000, 12, 2);
    private static final RetailQuery BRANDS =
            new WorkloadQuery(QueryKind.A1, Sales.DAY_COUNT - 3, 3, 10_000, Sales.SECONDS_PER_DAY, "");
    private static final RetailQuery EXPORT =
            new WorkloadQuery(QueryKind.E2, Sales.DAY_COUNT - 3, 3, 0, Sales.SECONDS_PER_DAY, "");
    private static final RetailQuery ROLLUP =
            new AdHocQuery("rollup_region_channel_category", Sales.DAY_COUNT - 3, 3, Map.of());

    @ParameterizedTest
    @EnumSource
    void aChangeIsRequiredOnceConfirmedAndForbiddenUntilSent(ChangeKind kind) {
        for (RetailQuery query : List.of(BRANDS, EXPORT, ROLLUP)) {
            Change confirmed = new Change(kind, 0, 1, 10, 99);
            assertThat(isAccepted(query, List.of(confirmed), List.of(confirmed)))
                    .isTrue();
            assertThat(isAccepted(query, List.of(confirmed), List.of()))
                    .as("stale")
                    .isFalse();

            Change later = new Change(kind, 0, 1, 201, 300);
            assertThat(isAccepted(query, List.of(later), List.of())).isTrue();
            assertThat(isAccepted(query, List.of(later), List.of(later)))
                    .as("early")
                    .isFalse();

            for (Change pending :
                    List.of(new Change(kind, 0, 1, 10, 100), new Change(kind, 0, 1, 10, Change.UNCONFIRMED))) {
                assertThat(isAccepted(query, List.of(pending), List.of())).isTrue();
                assertThat(isAccepted(query, List.of(pending), List.of(pending)))
                        .isTrue();
            }
        }
    }

    @Test
    void aPartialOrRepeatedInsertIsWrong() {
        Change insert = new Change(INGESTION, 0, 2, 110, 150);

        assertThat(isAccepted(BRANDS, List.of(insert), List.of(new Change(INGESTION, 0, 1, 110, 150))))
                .isFalse();
        assertThat(isAccepted(BRANDS, List.of(insert), List.of(insert, insert))).isFalse();
    }

    @Test
    void concurrentChangesMayCommitInAnyOrder() {
        List<Change> changes = List.of(
                new Change(INGESTION, 0, 1, 90, 110),
                new Change(INGESTION, 1, 1, 91, 120),
                new Change(INGESTION, 2, 1, 92, 130),
                new Change(INGESTION, 3, 1, 93, 140),
                new Change(PRODUCT, 0, 1, 0, 900),
                new Change(CORRECTION, 0, 1, 0, 900),
                new Change(ERASURE, 0, 1, 0, 900));

        assertThat(Sets.powerSet(ImmutableSet.copyOf(changes)))
                .allMatch(subset -> isAccepted(BRANDS, changes, List.copyOf(subset)));
    }

    @Test
    void anInsertWithoutOneThatWasConfirmedBeforeItIsWrong() {
        Change second = new Change(INGESTION, 1, 1, 130, 140);

        assertThat(isAccepted(BRANDS, List.of(new Change(INGESTION, 0, 1, 110, 120), second), List.of(second)))
                .isFalse();
    }

    @Test
    void amongManyPendingInsertsItFindsALikelyStateAndRejectsAWrongAnswer() {
        List<Change> changes = IntStream.range(0, 60)
                .mapToObj(index -> new Change(INGESTION, index, 1, 50, 110 + index))
                .toList();
        List<Change> visible = new ArrayList<>(changes.subList(0, 30));
        visible.addAll(changes.subList(32, 34));

        assertThat(isAccepted(BRANDS, changes, visible)).isTrue();
        assertThat(isAccepted(BRANDS, changes, List.of(new Change(INGESTION, 60, 1, 0, 0))))
                .isFalse();
    }

    @Test
    void theLogOfAnotherClientAllowsForItsClockSkew() throws IOException {
        ChangeLog log = new ChangeLog(PLAN, List.of(new Change(INGESTION, 0, 1, 10, 95)), Long.MAX_VALUE);
        List<Answer> answers = List.of(createAnswer(BRANDS, List.of()), createAnswer(ROLLUP, List.of()));
        AnswerSample sample =
                Json.TEXT.readValue(Json.formatText(new AnswerSample(SPEC, answers, log)), AnswerSample.class);

        assertThat(countWrongAnswers(sample)).isEqualTo(2);
        assertThat(countWrongAnswers(new AnswerSample(
                        SPEC, sample.answers(), sample.changeLog().widenIntervals(Duration.ofMillis(5)))))
                .isZero();
    }

    private static boolean isAccepted(RetailQuery query, List<Change> sentChanges, List<Change> visibleChanges) {
        ChangeLog log = new ChangeLog(PLAN, sentChanges, Long.MAX_VALUE);
        return countWrongAnswers(new AnswerSample(SPEC, List.of(createAnswer(query, visibleChanges)), log)) == 0;
    }

    private static int countWrongAnswers(AnswerSample sample) {
        AnswerSample.Result result = sample.checkAnswers(Duration.ofHours(1));
        assertThat(result.getCheckedCount()).isEqualTo(sample.answers().size());
        return result.wrongAnswers().size();
    }

    private static Answer createAnswer(RetailQuery query, List<Change> visibleChanges) {
        LiveState state = new ChangeLog(PLAN, visibleChanges, 0).createState(SPEC, _ -> true);
        long[] hashes = new Oracle(Dataset.create(SPEC, state)).computeRowHashes(query);
        return new Answer(query, Digest.ofRows(hashes, hashes.length, 0, true), true, List.of(), 100, 200);
    }
}
