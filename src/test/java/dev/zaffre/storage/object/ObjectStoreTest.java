package dev.zaffre.storage.object;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Throwables;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.StoredObject;
import dev.zaffre.storage.object.FaultyProxy.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledIf(S3Server.IS_INSTALLED)
class ObjectStoreTest {
    private final S3Server server = S3Server.getShared();
    private final ObjectStore store = server.getStore();

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void objectsAreListedInOrderAndReadInTheirListedVersion(boolean isS3) {
        String root = isS3 ? server.createPrefix() : directory.resolve("root").toString();
        List<String> names = List.of("a-b/1", "a/1", "a/ü +%20&.bin", "b");
        names.forEach(name -> store.writeObject(root + "/" + name, name.getBytes(UTF_8)));
        store.writeObject(root + "-sibling/c", new byte[0]);
        try (ObjectUpload abandoned = store.createUpload(root + "/abandoned")) {
            abandoned.write(1);
        }

        List<StoredObject> objects = store.listObjects(root);

        assertThat(objects)
                .map(object -> new String(store.readRange(object, 0, (int) object.size()), UTF_8))
                .isEqualTo(names);
        assertThat(store.listObjects(root + "/a", "1")).containsExactly(objects.get(2));
        assertThat(List.of(store.hasObjects(root + "/a"), store.hasObjects(root + "/b")))
                .containsExactly(true, false);
        assertThat(store.findObject(root + "/b")).contains(objects.getLast());
        assertThat(store.findObject(root + "/a")).isEmpty();

        store.writeObject(root + "/b", "B".getBytes(UTF_8));
        store.deleteObject(root + "/a/1");
        for (StoredObject changed : List.of(objects.getLast(), objects.get(1))) {
            assertThatThrownBy(() -> store.readRange(changed, 0, 1)).hasMessageContaining("was changed or deleted");
        }
    }

    @Test
    void aMultipartUploadAndItsReadSurviveEveryKindOfFault() throws IOException {
        byte[] content = new byte[17 << 20];
        new Random(1).nextBytes(content);
        try (FaultyProxy proxy = new FaultyProxy(server.getPort());
                ObjectStores faulty = createStore(Map.of("s3.endpoint", proxy.getUrl()))) {
            AtomicInteger requestCount = new AtomicInteger();
            List<Fault> faults = List.of(Fault.THROTTLE, Fault.TRUNCATE, Fault.DISCONNECT, Fault.NONE);
            proxy.setPolicy(_ -> faults.get(requestCount.getAndIncrement() % faults.size()));

            StoredObject object = faulty.writeObject(server.createPrefix() + "/large", content);
            requestCount.set(0);

            assertThat(Arrays.mismatch(faulty.readRange(object, 0, content.length), content))
                    .isEqualTo(-1);
            assertThat(requestCount).hasValue(faults.size());
        }
    }

    @Test
    void noErrorQuotesCredentials() throws IOException {
        Path file = Files.writeString(
                directory.resolve("keys"), "aws_access_key_id=private-id\naws_secret_access_key=private-key");
        try (ObjectStores denied = createStore(Map.of("s3.credentials_file", file.toString()));
                ObjectStores misconfigured =
                        createStore(Map.of("s3.endpoint", "http://private-id:private-key@127.0.0.1:1"))) {
            Map<String, Runnable> requestsByMessage = Map.of(
                    "HTTP 403", () -> denied.listObjects(server.createPrefix()),
                    "Invalid s3.endpoint", () -> misconfigured.listObjects(server.createPrefix()),
                    "Invalid S3 URL", () -> Locations.parseLocation("s3://private-id:private-key@bucket/prefix"));
            requestsByMessage.forEach(
                    (message, request) -> assertThat(Throwables.getStackTraceAsString(catchThrowable(request::run)))
                            .contains(message)
                            .doesNotContain("private"));
        }
    }

    private ObjectStores createStore(Map<String, String> overrides) {
        Map<String, String> settings = new HashMap<>(server.getSettings());
        settings.putAll(overrides);
        return new ObjectStores(new Configuration(settings));
    }
}
