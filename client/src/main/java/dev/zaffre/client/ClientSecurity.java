package dev.zaffre.client;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How a client proves its identity and verifies that of the coordinators.
 *
 * @param token a token of the coordinators' {@code access.users_file}
 * @param caFile the PEM certificates that {@code https} URLs must be signed by; null trusts those of the JDK
 */
public record ClientSecurity(
        @Nullable String token, @Nullable Path caFile) {
    public static final ClientSecurity NONE = new ClientSecurity(null, null);

    public ClientSecurity {
        if (token != null && !token.matches("[!-~]+")) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION, "The token must be one word of printable ASCII characters");
        }
    }

    @Override
    public String toString() {
        return "ClientSecurity[hasToken=" + (token != null) + ", caFile=" + caFile + "]";
    }
}
