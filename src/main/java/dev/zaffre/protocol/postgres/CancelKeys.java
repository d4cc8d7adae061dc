package dev.zaffre.protocol.postgres;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.access.User;
import io.netty.channel.Channel;
import java.security.SecureRandom;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;

/** The random keys with which clients cancel a session's statement from another connection. Thread-safe. */
final class CancelKeys {
    private record Backend(Channel channel, User user, Cancellation cancellation) {}

    private final SecureRandom random = new SecureRandom();
    private final NavigableMap<Long, Backend> backendsByKey = new ConcurrentSkipListMap<>();

    /** Returns a positive process id and a secret as one key. Closing {@code channel} cancels the session for good. */
    long registerSession(Channel channel, User user, Cancellation cancellation) {
        long key = random.nextLong(1L << Integer.SIZE, Long.MAX_VALUE);
        backendsByKey.put(key, new Backend(channel, user, cancellation));
        var _ = channel.closeFuture().addListener(_ -> {
            backendsByKey.remove(key);
            cancellation.cancelSession();
        });
        return key;
    }

    /** Ignores an unknown {@code key}. */
    void cancelStatement(long key) {
        Optional.ofNullable(backendsByKey.get(key)).map(Backend::cancellation).ifPresent(Cancellation::cancelStatement);
    }

    /** Cancels the statement of each session with {@code pid}, or if it {@code terminates} closes it. Returns whether there is one. */
    boolean signalSessions(int pid, User caller, boolean terminates) {
        long firstKey = (long) pid << Integer.SIZE;
        List<Backend> backends = List.copyOf(backendsByKey
                .subMap(firstKey, true, firstKey | 0xffff_ffffL, true)
                .values());
        for (Backend backend : backends) {
            if (!caller.isAdministrator()
                    && !caller.name().equals(backend.user().name())) {
                throw new ZaffreException(
                        ErrorCode.PERMISSION_DENIED, "The session with the pid " + pid + " belongs to another user");
            }
            if (terminates) {
                var _ = backend.channel().close();
            } else {
                backend.cancellation().cancelStatement();
            }
        }
        return !backends.isEmpty();
    }
}
