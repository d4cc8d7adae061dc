package dev.zaffre.client;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import org.jspecify.annotations.Nullable;

/** An error response without an error of the API. A proxy has sent it, so it says nothing about the state of the request. */
final class GatewayException extends ZaffreException {
    GatewayException(String message, @Nullable Throwable cause) {
        super(ErrorCode.INTERNAL_ERROR, message, cause);
    }
}
