package dev.zaffre.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class ChangeTrackerTest {
    @Test
    void changesAreKeptOnlyForCurrentSubscribers() {
        Set<Integer> elements = new HashSet<>(Set.of(1, 2));
        Set<String> subscribers = new HashSet<>(Set.of("open", "closed"));
        ChangeTracker<String, Integer> tracker = new ChangeTracker<>(elements, subscribers::contains);
        assertThat(tracker.drainChanges("open").added()).containsExactlyInAnyOrder(1, 2);
        assertThat(tracker.drainChanges("closed").added()).containsExactlyInAnyOrder(1, 2);

        subscribers.remove("closed");
        elements.remove(1);
        tracker.recordChange(1);

        assertThat(tracker.drainChanges("open").removed()).containsExactly(1);
        assertThat(tracker.drainChanges("closed").removed()).isEmpty();
    }
}
