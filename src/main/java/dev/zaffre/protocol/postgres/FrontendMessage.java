package dev.zaffre.protocol.postgres;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A message from a client. SQL stays undecoded, so that invalid UTF-8 fails its statement and not the connection. */
sealed interface FrontendMessage {
    /** Asks for TLS, or else for GSSAPI encryption. */
    record EncryptionRequest(boolean isTls) implements FrontendMessage {}

    record CancelRequest(long cancelKey) implements FrontendMessage {}

    record Startup(int minorVersion, Map<String, String> parameters) implements FrontendMessage {}

    record Password(String token) implements FrontendMessage {}

    record SimpleQuery(ByteBuffer sql) implements FrontendMessage {}

    record Parse(String statementName, ByteBuffer sql, List<Integer> parameterOids) implements FrontendMessage {}

    record Bind(
            String portalName,
            String statementName,
            Formats valueFormats,
            List<@Nullable ByteBuffer> values,
            Formats resultFormats)
            implements FrontendMessage {}

    record Describe(boolean isPortal, String name) implements FrontendMessage {}

    record Execute(String portalName, long maxRowCount) implements FrontendMessage {}

    record Close(boolean isPortal, String name) implements FrontendMessage {}

    /** A message of COPY FROM STDIN. Outside one, it is ignored, because the client may not have read the error that ended it. */
    sealed interface CopyMessage extends FrontendMessage {}

    record CopyData(ByteBuffer bytes) implements CopyMessage {}

    record CopyDone() implements CopyMessage {}

    record CopyFail(String reason) implements CopyMessage {}

    record Flush() implements FrontendMessage {}

    record Sync() implements FrontendMessage {}

    record Terminate() implements FrontendMessage {}
}
