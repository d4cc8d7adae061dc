package dev.zaffre.coordinator.access;

import com.google.common.base.Ticker;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.common.ReloadedValue;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.access.Authorizer;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.transaction.CatalogAccess;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Identifies clients by their tokens or, on loopback without a users file, admits local programs. Thread-safe. */
public final class Authenticator {
    private static final Pattern BEARER = Pattern.compile("(?i)Bearer +(\\S+)");

    private final @Nullable Supplier<UsersFile> users;
    private final BrowserGuard browserGuard;
    private final FailureLimiter failureLimiter = new FailureLimiter(Ticker.systemTicker());

    public Authenticator(NodeOptions options) {
        users = options.configuration()
                .get(AccessSettings.USERS_FILE)
                .map(file -> ReloadedValue.load(List.of(file), () -> new UsersFile(file)))
                .orElse(null);
        if (users == null && options.isExposed()) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION,
                    "%s is required to serve clients on %s, which is not a loopback address"
                            .formatted(AccessSettings.USERS_FILE.key(), options.bindHost()));
        }
        browserGuard = new BrowserGuard(options.advertisedHost());
    }

    /** Returns the sender of {@code request}, or throws UNAUTHENTICATED, FORBIDDEN or BUSY. */
    public User authenticateRequest(HttpRequest request, @Nullable SocketAddress remoteAddress) {
        if (users == null) {
            browserGuard.checkRequest(request.headers());
        }
        return authenticateToken(parseBearerToken(request.headers().get(HttpHeaderNames.AUTHORIZATION)), remoteAddress);
    }

    public boolean requiresToken() {
        return users != null;
    }

    /** Returns the holder of {@code token}, or throws UNAUTHENTICATED, or BUSY if {@code remoteAddress} has failed too often. */
    public User authenticateToken(@Nullable String token, @Nullable SocketAddress remoteAddress) {
        if (users == null) {
            return User.ANONYMOUS;
        }
        if (token == null) {
            throw new ZaffreException(
                    ErrorCode.UNAUTHENTICATED,
                    "This coordinator requires a token, in the header 'Authorization: Bearer TOKEN'");
        }
        Optional<User> user = users.get().findUser(token);
        if (remoteAddress instanceof InetSocketAddress address) {
            failureLimiter.recordAttempt(address.getAddress(), token, user.orElse(null));
        }
        return user.orElseThrow(() ->
                new ZaffreException(ErrorCode.UNAUTHENTICATED, "The token is not in this coordinator's users file"));
    }

    /** Returns the token in the value of an Authorization header, if it has one. */
    public static @Nullable String parseBearerToken(@Nullable String authorization) {
        Matcher bearer = BEARER.matcher(authorization == null ? "" : authorization);
        return bearer.matches() ? bearer.group(1) : null;
    }

    /** Returns the authorizer of one statement of {@code user}, or throws UNAUTHENTICATED if its session has outlived its token. */
    public Authorizer createAuthorizer(User user, TableSet tables) {
        if (users != null && user.tokenDigest() != null && !users.get().containsUser(user)) {
            throw new ZaffreException(
                    ErrorCode.UNAUTHENTICATED,
                    "The users file no longer has this session's token for " + user.name() + "; connect again");
        }
        CatalogAccess rules = new CatalogAccess(tables, getAdministratorFlags());
        return new Authorizer(rules.createPrincipal(user.name(), user.isAdministrator()), rules);
    }

    /** Returns for each user's name whether it is an administrator; empty without a users file. */
    public Map<String, Boolean> getAdministratorFlags() {
        return users == null ? Map.of() : users.get().getAdministratorFlags();
    }
}
