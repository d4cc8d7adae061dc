package dev.zaffre.bench.event;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.zaffre.bench.data.DatasetRevision;
import dev.zaffre.bench.event.EventLog.Entry;
import dev.zaffre.bench.history.Interval;
import java.util.List;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.Test;

class EventLogTest {
    private static final EventLog LOG = new EventLog(
            EventSchedule.EMPTY,
            0,
            List.of(
                    new Entry(EventKind.REPLACEMENT, new Interval(100, 500), null),
                    new Entry(EventKind.APPEND, new Interval(200, 300), null),
                    new Entry(EventKind.APPEND, new Interval(700, 800), "BUSY")));

    @Test
    void aQueryReadsEveryConfirmedChangeAndNoLaterOne() {
        assertRevisions(new Interval(0, 99), tuple(0, 0));
        assertRevisions(new Interval(501, 699), tuple(1, 1));
    }

    @Test
    void aQueryMayReadAnOverlappingOrFailedChange() {
        assertRevisions(new Interval(250, 260), tuple(0, 0), tuple(0, 1), tuple(1, 0), tuple(1, 1));
        assertRevisions(new Interval(900, 910), tuple(1, 1), tuple(1, 2));
    }

    private static void assertRevisions(Interval time, Tuple... expected) {
        assertThat(LOG.listRevisions(time))
                .extracting(DatasetRevision::productVersion, DatasetRevision::appendCount)
                .containsExactly(expected);
    }
}
