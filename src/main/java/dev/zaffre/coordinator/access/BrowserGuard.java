package dev.zaffre.coordinator.access;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.NetUtil;
import java.util.regex.Pattern;

/**
 * Keeps other sites' pages in a local browser away from a coordinator that requires no token. A cross-site request has a
 * foreign Origin, and a request to a DNS name that was rebound to loopback has a foreign Host.
 */
record BrowserGuard(String advertisedHost) {
    private static final Pattern PORT = Pattern.compile(":\\d*$");

    void checkRequest(HttpHeaders headers) {
        String host = headers.get(HttpHeaderNames.HOST);
        if (host != null && !isOwnName(PORT.matcher(host).replaceFirst(""))) {
            throw createError("The Host header is '" + host + "', expected localhost or an IP address");
        }
        String origin = headers.get(HttpHeaderNames.ORIGIN);
        if (origin != null && !origin.replaceFirst("^https?://", "").equalsIgnoreCase(host)) {
            throw createError("The Origin header is '" + origin + "', expected this coordinator");
        }
    }

    private boolean isOwnName(String name) {
        return NetUtil.isValidIpV4Address(name)
                || NetUtil.isValidIpV6Address(name)
                || name.equalsIgnoreCase("localhost")
                || name.equalsIgnoreCase(advertisedHost);
    }

    private static ZaffreException createError(String problem) {
        return new ZaffreException(
                ErrorCode.FORBIDDEN, problem + ", because " + AccessSettings.USERS_FILE.key() + " is not set");
    }
}
