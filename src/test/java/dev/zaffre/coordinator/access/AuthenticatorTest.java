package dev.zaffre.coordinator.access;

import static dev.zaffre.testing.QueryRows.assertFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.testing.Fuzzer;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuthenticatorTest {
    @TempDir
    Path directory;

    @Test
    void addressOtherThanLoopbackRequiresUsers() throws IOException {
        assertThatThrownBy(() -> createAuthenticator("0.0.0.0", Map.of()))
                .hasMessageContainingAll("access.users_file is required", "0.0.0.0");

        Authenticator authenticator =
                createAuthenticator("0.0.0.0", writeUsers("\uFEFF# ops\n\n ann admin secret-0123456789"));
        HttpRequest request = createRequest("sql.example:8470", null);
        assertFailure(ErrorCode.UNAUTHENTICATED, () -> authenticator.authenticateRequest(request, null));
        request.headers().set("Authorization", "bearer secret-0123456789");
        assertThat(authenticator.authenticateRequest(request, null))
                .extracting(User::name, User::isAdministrator)
                .containsExactly("ann", true);
    }

    @Test
    void aHashAcceptsItsTokenButIsNoTokenItself() throws IOException {
        String hash = "sha256:" + Hashing.sha256().hashString("secret-0123456789", UTF_8);
        Authenticator authenticator = createAuthenticator("127.0.0.1", writeUsers("ann user " + hash));

        assertThat(authenticator.authenticateToken("secret-0123456789", null).name())
                .isEqualTo("ann");
        assertFailure(ErrorCode.UNAUTHENTICATED, () -> authenticator.authenticateToken(hash, null));
    }

    @ParameterizedTest
    @CsvSource({
        "'', lists no user",
        "ann secret-0123456789 admin, line 1: expected 'NAME admin|user TOKEN'",
        "ann user sha256:secret-0123456789, line 1: expected 64 hexadecimal digits",
        "anonymous user secret-0123456789, line 1: the name anonymous is reserved",
        "ann user secret-0, line 1: expected a token of 16",
        "ann user secret-0123456789;bob user secret-0123456789, line 2: an earlier line has the same token"
    })
    void invalidUsersFileIsReportedWithoutItsTokens(String lines, String expectedMessage) {
        assertThatThrownBy(() -> createAuthenticator("127.0.0.1", writeUsers(lines.replace(';', '\n'))))
                .hasMessageContaining(expectedMessage)
                .hasMessageNotContaining("secret-0");
    }

    @ParameterizedTest
    @CsvSource({"127.0.0.1:8470,", "LOCALHOST,", "[::1]:8470,", ",", "localhost:8470, http://localhost:8470"})
    void localProgramsAndOwnPagesNeedNoToken(String host, String origin) {
        assertThat(createAuthenticator("127.0.0.1", Map.of()).authenticateRequest(createRequest(host, origin), null))
                .isEqualTo(User.ANONYMOUS);
    }

    @ParameterizedTest
    @CsvSource({
        "rebound.example:8470,",
        "127.0.0.1.example:8470, http://127.0.0.1.example:8470",
        "127.0.0.1:8470, https://site.example",
        "127.0.0.1:8470, http://127.0.0.1:3000",
        "127.0.0.1:8470, null"
    })
    void pagesOfOtherSitesAreForbidden(String host, String origin) {
        Authenticator authenticator = createAuthenticator("127.0.0.1", Map.of());

        assertFailure(ErrorCode.FORBIDDEN, () -> authenticator.authenticateRequest(createRequest(host, origin), null));
    }

    @Test
    @Tag(Fuzzer.TAG)
    void malformedUsersFileIsRefusedWithoutItsTokens() throws Exception {
        byte[] text = "# ops\nann admin secret-0123456789\r\n\nbob user secret-9876543210\n".getBytes(UTF_8);
        Predicate<Exception> hidesTokens = failure -> !failure.getMessage().contains("secret-");

        new Fuzzer(
                        "users files",
                        500,
                        Fuzzer.hasCode(ErrorCode.INVALID_CONFIGURATION).and(hidesTokens))
                .assertSurvives(text, bytes -> {
                    UsersFile users = new UsersFile(Files.write(directory.resolve("users"), bytes));
                    assertThat(users.findUser("")).isEmpty();
                });
    }

    private Map<String, String> writeUsers(String text) throws IOException {
        return Map.of(
                "access.users_file",
                Files.writeString(directory.resolve("users"), text).toString());
    }

    private Authenticator createAuthenticator(String host, Map<String, String> settings) {
        return new Authenticator(
                new NodeOptions("node", directory, host, host, 0, 0, null, List.of(), new Configuration(settings)));
    }

    private static HttpRequest createRequest(String host, String origin) {
        HttpRequest request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/v1/queries");
        if (host != null) {
            request.headers().set("Host", host);
        }
        if (origin != null) {
            request.headers().set("Origin", origin);
        }
        return request;
    }
}
