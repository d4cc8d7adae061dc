package dev.zaffre.lookup.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.lookup.source.StreamPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RelayLogTest {
    private final RelayLog log = new RelayLog();

    @Test
    void setsAboveTheLimitOfARequestAreOmitted() {
        StreamPosition start = readSuffix(null, 0).end();
        log.appendSet(new ChangeSet(new byte[5_000], List.of(), new byte[0]));

        assertThat(readSuffix(start, 0).sets()).hasSize(1);
        assertThat(readSuffix(start, 10_000).sets()).hasSize(1);
        RelayLog.Suffix limited = readSuffix(start, 1_000);
        assertThat(limited.sets()).isEmpty();
        assertThat(limited.areSetsOmitted()).isTrue();
        assertThat(limited.end().changeCount()).isEqualTo(1);
    }

    private RelayLog.Suffix readSuffix(@Nullable StreamPosition start, int maxByteCount) {
        return log.readSuffix(start, maxByteCount, "servers", 0);
    }
}
