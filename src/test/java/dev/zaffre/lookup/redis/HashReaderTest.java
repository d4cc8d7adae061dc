package dev.zaffre.lookup.redis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lettuce.core.api.StatefulConnection;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class HashReaderTest {
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void theCallerDoesNotWaitWhileTheClientConnectsToANode() {
        CompletableFuture<Object> nodeConnection = new CompletableFuture<>();
        @SuppressWarnings("unchecked")
        StatefulConnection<byte[], byte[]> blockingConnection =
                (StatefulConnection<byte[], byte[]>) Proxy.newProxyInstance(
                        getClass().getClassLoader(),
                        new Class<?>[] {StatefulConnection.class},
                        (_, _, _) -> nodeConnection.join());

        CompletableFuture<?> hashes = new HashReader(
                        new RedisConnector.Session(blockingConnection, _ -> new ReplyLimiter(1), null),
                        List.of("name"),
                        List.of(),
                        /* checksRole= */ false,
                        () -> {})
                .readHashes(List.of("p:1".getBytes(UTF_8)), 1);

        assertThat(hashes).isNotDone();
        nodeConnection.completeExceptionally(new IllegalStateException("Connection refused"));
        assertThatThrownBy(hashes::join).hasRootCauseMessage("Connection refused");
    }
}
