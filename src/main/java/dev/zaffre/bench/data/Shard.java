package dev.zaffre.bench.data;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;

/** One of {@code count} disjoint parts, counted from 0. */
public record Shard(int index, int count) {
    public static final Shard WHOLE = new Shard(0, 1);

    /** Parses {@code I/N}. */
    public static Shard parse(String text) {
        if (text.matches("\\d{1,5}/\\d{1,5}")) {
            int separatorIndex = text.indexOf('/');
            int index = Integer.parseInt(text.substring(0, separatorIndex));
            int count = Integer.parseInt(text.substring(separatorIndex + 1));
            if (index < count) {
                return new Shard(index, count);
            }
        }
        throw new ZaffreException(
                ErrorCode.INVALID_CONFIGURATION, "Invalid shard '" + text + "': expected I/N with 0 <= I < N");
    }

    @Override
    public String toString() {
        return index + "/" + count;
    }
}
