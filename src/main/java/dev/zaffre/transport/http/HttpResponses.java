package dev.zaffre.transport.http;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Json;
import dev.zaffre.common.ZaffreException;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Builds complete HTTP responses, and aborts partial ones. */
public final class HttpResponses {
    /** The {@code error} property of the client API. */
    public record ErrorDetail(ErrorCode code, String message, boolean retryable) {}

    record ErrorBody(ErrorDetail error) {}

    private HttpResponses() {}

    public static FullHttpResponse createResponse(HttpResponseStatus status, CharSequence contentType, byte[] body) {
        FullHttpResponse response =
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
        // The length comes first, so that a response that is cut within its headers lacks an announced body.
        response.headers()
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length)
                .set(HttpHeaderNames.CONTENT_TYPE, contentType);
        return response;
    }

    /** Encodes {@code body} with {@link Json#TEXT}. */
    public static FullHttpResponse createJson(HttpResponseStatus status, Object body) {
        try {
            return createResponse(status, HttpHeaderValues.APPLICATION_JSON, Json.TEXT.writeValueAsBytes(body));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the error body of the client API, with the status of the failure's code and Retry-After for BUSY. */
    public static FullHttpResponse createError(Throwable failure) {
        ZaffreException error = ZaffreException.from(failure);
        return createError(
                HttpResponseStatus.valueOf(error.getCode().getHttpStatus()), error.getCode(), error.getMessage());
    }

    public static FullHttpResponse createError(HttpResponseStatus status, ErrorCode code, String message) {
        FullHttpResponse response =
                createJson(status, new ErrorBody(new ErrorDetail(code, message, code.isRetryable())));
        if (code == ErrorCode.BUSY) {
            response.headers().setInt(HttpHeaderNames.RETRY_AFTER, 1);
        } else if (code == ErrorCode.UNAUTHENTICATED) {
            response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
        }
        return response;
    }

    /** Closes {@code channel} with a reset, so that no client takes a partial body for a whole one. Call it on the event loop. */
    public static void resetConnection(Channel channel) {
        if (channel.isOpen()) {
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
            var _ = channel.close();
        }
    }

    public static FullHttpResponse createNotFound(String path) {
        return createError(HttpResponseStatus.NOT_FOUND, ErrorCode.INVALID_REQUEST, "Unknown path " + path);
    }
}
