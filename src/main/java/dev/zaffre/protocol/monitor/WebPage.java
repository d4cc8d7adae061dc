package dev.zaffre.protocol.monitor;

import com.google.common.io.Resources;
import dev.zaffre.transport.http.HttpResponses;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The static files of the coordinator's page. They hold no data, so they need no token. */
final class WebPage {
    private static final String CONTENT_SECURITY_POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; "
            + "img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
            + "require-trusted-types-for 'script'";

    private record StaticFile(String contentType, ByteBuffer content) {}

    private final Map<String, StaticFile> filesByPath = new HashMap<>();

    WebPage() {
        addFile("/", "index.html", "text/html");
        addFile("/ui/icon.svg", "icon.svg", "image/svg+xml");
        addFile("/ui/page.css", "page.css", "text/css");
        for (String name : List.of("format.js", "history.js", "page.js", "plan.js", "table.js")) {
            addFile("/ui/" + name, name, "text/javascript");
        }
    }

    @Nullable
    FullHttpResponse findFile(String path) {
        StaticFile file = filesByPath.get(path);
        if (file == null) {
            return null;
        }
        FullHttpResponse response = HttpResponses.createResponse(
                HttpResponseStatus.OK, file.contentType(), file.content().array());
        response.headers()
                .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_CACHE)
                .set("X-Content-Type-Options", "nosniff");
        return response;
    }

    private void addFile(String path, String resourceName, String mediaType) {
        try {
            byte[] content = Resources.toByteArray(Resources.getResource(WebPage.class, resourceName));
            filesByPath.put(path, new StaticFile(mediaType + "; charset=utf-8", ByteBuffer.wrap(content)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
