package dev.zaffre.coordinator.access;

import com.google.common.base.Ticker;
import com.google.common.cache.CacheBuilder;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the rate at which one address can guess tokens. Many clients may share an address, so repeating one wrong token
 * counts once, and users who have already authenticated from it are exempt. Thread-safe.
 */
final class FailureLimiter {
    static final int MAX_FAILURE_COUNT = 100;
    static final Duration INTERVAL = Duration.ofSeconds(10);

    private static final int MAX_ADDRESS_COUNT = 2_000;
    private static final int MAX_CLIENT_COUNT = 20_000;

    private record Client(InetAddress address, String userName) {}

    private final Map<InetAddress, Set<Integer>> failedHashesByAddress;
    private final Set<Client> knownClients = Collections.newSetFromMap(CacheBuilder.newBuilder()
            .maximumSize(MAX_CLIENT_COUNT)
            .<Client, Boolean>build()
            .asMap());

    FailureLimiter(Ticker ticker) {
        failedHashesByAddress = CacheBuilder.newBuilder()
                .ticker(ticker)
                .maximumSize(MAX_ADDRESS_COUNT)
                .expireAfterWrite(INTERVAL)
                .<InetAddress, Set<Integer>>build()
                .asMap();
    }

    /** {@code user} is null for a wrong {@code token}. Beyond the limit, right and wrong tokens throw the same BUSY. */
    void recordAttempt(InetAddress address, String token, @Nullable User user) {
        if (user != null && knownClients.contains(new Client(address, user.name()))) {
            return;
        }
        if (failedHashesByAddress.getOrDefault(address, Set.of()).size() >= MAX_FAILURE_COUNT) {
            throw new ZaffreException(
                    ErrorCode.BUSY,
                    "The address %s has sent %d different unknown tokens; retry in %d s"
                            .formatted(address.getHostAddress(), MAX_FAILURE_COUNT, INTERVAL.toSeconds()));
        }
        if (user == null) {
            Set<Integer> newHashes = ConcurrentHashMap.newKeySet();
            Objects.requireNonNullElse(failedHashesByAddress.putIfAbsent(address, newHashes), newHashes)
                    .add(token.hashCode());
        } else {
            knownClients.add(new Client(address, user.name()));
        }
    }
}
