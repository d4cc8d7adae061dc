package dev.zaffre.storage.object;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.StoredObject;
import dev.zaffre.testing.NodeEndpoints;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server answers each request with the next of {@link #responses}, or else with status 200 and an empty body. */
class S3ResponseTest {
    private static final String DIRECTORY = "s3://bucket/sales";
    private static final Response EMPTY = new Response("", "");

    private record Response(String body, String entityTag, int status) {
        Response(String body, String entityTag) {
            this(body, entityTag, 200);
        }
    }

    private final Queue<String> queries = new ConcurrentLinkedQueue<>();
    private final Queue<Response> responses = new ConcurrentLinkedQueue<>();
    private HttpServer server;
    private ObjectStores store;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), NodeEndpoints.findFreePort()), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.getRequestBody().readAllBytes();
                queries.add(String.valueOf(exchange.getRequestURI().getQuery()));
                Response response = responses.isEmpty() ? EMPTY : responses.remove();
                byte[] body = response.body().getBytes(UTF_8);
                if (!response.entityTag().isEmpty()) {
                    exchange.getResponseHeaders().add("ETag", response.entityTag());
                }
                exchange.sendResponseHeaders(response.status(), body.length == 0 ? -1 : body.length);
                exchange.getResponseBody().write(body);
            }
        });
        server.start();
        store = createStore("30s");
    }

    @AfterEach
    void stopServer() {
        store.close();
        server.stop(0);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "<ListBucketResult></ListBucketResult>",
                "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>sa",
                "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
                "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>a</NextContinuationToken></ListBucketResult>",
                "<Error><Code>ServiceUnavailable</Code></Error>",
                "<Error><Code>OtherFailure</Code></Error>"
            })
    void anInvalidPageIsRequestedAgain(String body) {
        responses.addAll(List.of(createPage("a", true), new Response(body, ""), createPage("b", false)));

        assertThat(store.listObjects(DIRECTORY))
                .map(StoredObject::location)
                .containsExactly(DIRECTORY + "/a", DIRECTORY + "/b");
    }

    @Test
    void aPageWithoutKeysDoesNotEndAListing() {
        responses.addAll(List.of(
                new Response(
                        "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>a</NextContinuationToken></ListBucketResult>",
                        ""),
                createPage("b", false)));

        assertThat(store.hasObjects(DIRECTORY)).isTrue();
    }

    @Test
    void aListingHasKeysThatXmlCannotRepresent() {
        responses.add(new Response(
                "<ListBucketResult><IsTruncated>false</IsTruncated><EncodingType>url</EncodingType><Contents><Key>sales/a%01+%2B%2541</Key><Size>1</Size></Contents></ListBucketResult>",
                ""));

        assertThat(store.listObjects(DIRECTORY)).map(StoredObject::location).containsExactly(DIRECTORY + "/a\1 +%41");
        assertThat(queries.remove()).contains("encoding-type=url");
    }

    @Test
    void anUploadThatIsGoneDoesNotPreventTheAbortOfOthers() {
        String upload = "<Upload><Key>sales/%s</Key><UploadId>%<s</UploadId></Upload>";
        responses.addAll(List.of(
                new Response(
                        "<ListMultipartUploadsResult><IsTruncated>false</IsTruncated>%s%s</ListMultipartUploadsResult>"
                                .formatted(upload.formatted("a"), upload.formatted("b")),
                        ""),
                new Response("<Error><Code>NoSuchUpload</Code></Error>", "", 404)));

        assertThat(store.getS3().abortUploads(DIRECTORY)).isEqualTo(2);
        assertThat(queries).endsWith("uploadId=a", "uploadId=b");
    }

    @Test
    void eachStepOfAnUploadIsRepeatedUntilItsResponseConfirmsIt() {
        responses.addAll(List.of(
                EMPTY,
                new Response(
                        "<InitiateMultipartUploadResult><UploadId>id</UploadId></InitiateMultipartUploadResult>", ""),
                EMPTY,
                new Response("", "part"),
                EMPTY,
                new Response("<Error><Code>ServiceUnavailable</Code></Error>", ""),
                new Response("<CompleteMultipartUploadResult><ETag>whole</ETag></CompleteMultipartUploadResult>", "")));
        try (S3Upload upload = store.getS3().createUpload(DIRECTORY + "/a")) {
            upload.write(1);

            assertThat(store.getS3().completeUpload(upload.prepare()).version()).isEqualTo("whole");
        }
    }

    @Test
    void anEmptyResponseToAReadIsRepeated() {
        responses.addAll(List.of(EMPTY, new Response("abc", "tag")));

        assertThat(store.readRange(new StoredObject(DIRECTORY + "/a", 3, "tag"), 0, 3))
                .asString(UTF_8)
                .isEqualTo("abc");
    }

    @Test
    void onlyEmptyResponsesFailEveryRequest() {
        try (ObjectStores failing = createStore("1ms")) {
            for (Runnable request : List.<Runnable>of(
                    () -> failing.listObjects(DIRECTORY),
                    () -> failing.hasObjects(DIRECTORY),
                    () -> failing.findObject(DIRECTORY),
                    () -> failing.writeObject(DIRECTORY, new byte[1]),
                    () -> failing.getS3().abortUploads(DIRECTORY))) {
                assertThatThrownBy(request::run).hasMessageContainingAll("s3.retry_timeout", "the response has no ");
            }
        }
    }

    private ObjectStores createStore(String retryTimeout) {
        return new ObjectStores(new Configuration(Map.of(
                "s3.endpoint",
                "http://127.0.0.1:" + server.getAddress().getPort(),
                "s3.credentials",
                "anonymous",
                "s3.retry_timeout",
                retryTimeout)));
    }

    /** The continuation token of a truncated page is {@code name}. */
    private static Response createPage(String name, boolean isTruncated) {
        return new Response(
                "<ListBucketResult><IsTruncated>%s</IsTruncated><NextContinuationToken>%s</NextContinuationToken><Contents><Key>sales/%<s</Key><Size>1</Size></Contents></ListBucketResult>"
                        .formatted(isTruncated, name),
                "");
    }
}
