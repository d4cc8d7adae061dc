package dev.zaffre.lookup.source;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The last {@link LookupSource#RETAINED_CHANGE_COUNT} changed keys of one stream. Thread-safe. */
public final class ChangeLog<K> {
    /** The keys from a requested position to {@code end}, which are null for a gap. */
    public record Suffix<K>(StreamPosition end, @Nullable List<K> keys) {}

    /** A ring buffer, which has change {@code i} at the index {@code i} modulo the retained count. */
    @GuardedBy("this")
    private List<K> keys = new ArrayList<>();

    @GuardedBy("this")
    private String epoch = UUID.randomUUID().toString();

    @GuardedBy("this")
    private long changeCount;

    public synchronized StreamPosition getPosition() {
        return new StreamPosition(epoch, changeCount);
    }

    public synchronized void appendKey(K key) {
        if (keys.size() < LookupSource.RETAINED_CHANGE_COUNT) {
            keys.add(key);
        } else {
            keys.set(getIndex(changeCount), key);
        }
        changeCount++;
    }

    /** Records that any key may have changed. */
    public synchronized void startEpoch() {
        keys = new ArrayList<>();
        epoch = UUID.randomUUID().toString();
        changeCount = 0;
    }

    public synchronized Suffix<K> readSuffix(@Nullable StreamPosition start) {
        if (start == null
                || !start.epoch().equals(epoch)
                || start.changeCount() > changeCount
                || start.changeCount() < changeCount - keys.size()) {
            return new Suffix<>(getPosition(), null);
        }
        List<K> changedKeys = new ArrayList<>();
        for (long change = start.changeCount(); change < changeCount; change++) {
            changedKeys.add(keys.get(getIndex(change)));
        }
        return new Suffix<>(getPosition(), changedKeys);
    }

    private static int getIndex(long change) {
        return (int) (change % LookupSource.RETAINED_CHANGE_COUNT);
    }
}
