package dev.zaffre.consensus;

import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.base.Suppliers;
import java.util.function.Supplier;

/** A snapshot that MicroRaft has taken on this voter. It is not stored, and is encoded only if a follower needs it. */
final class LocalSnapshot {
    private final Supplier<String> text;

    LocalSnapshot(LogState state) {
        text = Suppliers.memoize(state::encode);
    }

    @JsonValue
    String encode() {
        return text.get();
    }
}
