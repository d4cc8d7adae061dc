package dev.zaffre.protocol.postgres;

import dev.zaffre.common.SqlState;
import dev.zaffre.storage.postgres.PostgresException;
import java.util.List;

/** Tells which values are binary. No flag means that all are text, and a single flag applies to all. */
record Formats(List<Boolean> binaryFlags) {
    static final Formats TEXT = new Formats(List.of());
    static final Formats BINARY = new Formats(List.of(true));

    boolean isBinary(int index) {
        return !binaryFlags.isEmpty() && binaryFlags.get(binaryFlags.size() == 1 ? 0 : index);
    }

    void checkCount(int valueCount) {
        if (binaryFlags.size() > 1 && binaryFlags.size() != valueCount) {
            throw new PostgresException(
                    SqlState.PROTOCOL_VIOLATION,
                    "Bind has %d format codes, expected 0, 1 or %d".formatted(binaryFlags.size(), valueCount));
        }
    }
}
