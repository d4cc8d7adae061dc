package dev.zaffre.table.catalog;

import com.google.common.hash.Hashing;
import dev.zaffre.consensus.CatalogVersion.OpenChange;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The order of the {@link TableReservations} in the log. A reservation is an open change without files, so every coordinator knows it,
 * and it ends when its coordinator is lost. Its id has a hash of what it reserves, the token of its holder, and a sequence number.
 * Holders are ordered by their oldest reservations and wait only for earlier ones, which excludes a deadlock.
 */
final class ReservationQueue {
    private static final long TARGET_MASK = -1L << Integer.SIZE;
    private static final long SEQUENCE_MASK = 0xFF;
    private static final long TOKEN_MASK = ~(TARGET_MASK | SEQUENCE_MASK);

    /** The commits that have {@code effect} on the table with the catalog key {@code tableKey}. */
    record Target(String tableKey, TableEffect effect) {
        private long computeHash() {
            return TARGET_MASK
                    & Hashing.farmHashFingerprint64()
                            .hashString(effect.name() + tableKey, StandardCharsets.UTF_8)
                            .asLong();
        }
    }

    private ReservationQueue() {}

    /** {@code holderToken} is a random number. */
    static long createId(Target target, long holderToken, int sequenceNumber) {
        return target.computeHash() | (holderToken & TOKEN_MASK) | (sequenceNumber & SEQUENCE_MASK);
    }

    /** Returns whether a holder that precedes that of {@code holderToken} has reserved one of {@code targets}. One without a reservation is last. */
    static boolean isBlocked(
            List<OpenChange> openChanges, long holderToken, Set<Target> targets, Predicate<OpenChange> isAbandoned) {
        Set<Long> hashes = targets.stream().map(Target::computeHash).collect(Collectors.toSet());
        Set<Long> earlierTokens = new HashSet<>();
        boolean hasPassedHolder = false;
        for (OpenChange change : openChanges) {
            long token = change.id() & TOKEN_MASK;
            if (isAbandoned.test(change)) {
                continue;
            }
            hasPassedHolder |= token == (holderToken & TOKEN_MASK);
            if (!hasPassedHolder) {
                earlierTokens.add(token);
            }
            if (earlierTokens.contains(token) && hashes.contains(change.id() & TARGET_MASK)) {
                return true;
            }
        }
        return false;
    }
}
