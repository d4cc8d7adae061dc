package dev.zaffre.bench.change;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.zaffre.bench.history.ChangeRequest;
import dev.zaffre.bench.history.ChangeResult;
import dev.zaffre.client.ClientSecurity;
import dev.zaffre.common.Certificates;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

/** Sends SQL transactions over the PostgreSQL protocol, each in a session of its own, and every other change to {@code commands}. */
public record TransactionClient(TableClient commands, ClientSecurity security) implements TableClient {
    private static final int TIMEOUT_MILLIS = 120_000;
    private static final int PROTOCOL_VERSION = 3 << 16;
    private static final int TLS_REQUEST_CODE = 80_877_103;
    private static final int PASSWORD_METHOD = 3;
    private static final Pattern ERROR_MESSAGE = Pattern.compile("\0M(?:([A-Z_]+): )?([^\0]*)");

    @Override
    public URI coordinatorUrl() {
        return commands.coordinatorUrl();
    }

    /** If the first statement changes no row, an earlier attempt has committed, and the others are skipped. */
    @Override
    public ChangeResult sendChange(ChangeRequest request, Path directory) throws IOException {
        if (request.operation() != ChangeRequest.Operation.TRANSACTION) {
            return commands.sendChange(request, directory);
        }
        try (Socket plain = new Socket();
                Socket socket = connect(plain)) {
            socket.getOutputStream()
                    .write(encodeMessage(
                            Bytes.concat(Ints.toByteArray(PROTOCOL_VERSION), "user\0bench\0\0".getBytes(UTF_8))));
            readResponse(socket);
            runStatement(socket, "BEGIN");
            long writtenRowCount = 0;
            long deletedRowCount = 0;
            for (String sql : Splitter.on(';').split(requireNonNull(request.predicate()))) {
                long rowCount = runStatement(socket, sql);
                deletedRowCount += sql.startsWith("DELETE") ? rowCount : 0;
                writtenRowCount += sql.startsWith("DELETE") ? 0 : rowCount;
                if (writtenRowCount == 0) {
                    break;
                }
            }
            runStatement(socket, "COMMIT");
            return new ChangeResult(writtenRowCount, deletedRowCount, false);
        }
    }

    private Socket connect(Socket plain) throws IOException {
        URI url = coordinatorUrl();
        plain.connect(new InetSocketAddress(url.getHost(), url.getPort()), TIMEOUT_MILLIS);
        plain.setSoTimeout(TIMEOUT_MILLIS);
        plain.setTcpNoDelay(true);
        if (!url.getScheme().equals("https")) {
            return plain;
        }
        plain.getOutputStream().write(encodeMessage(Ints.toByteArray(TLS_REQUEST_CODE)));
        if (plain.getInputStream().read() != 'S') {
            throw new IOException(url + " has refused TLS");
        }
        SSLSocket socket = (SSLSocket) Certificates.createClientContext(security.caFile())
                .getSocketFactory()
                .createSocket(plain, url.getHost(), url.getPort(), true);
        SSLParameters parameters = socket.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        socket.setSSLParameters(parameters);
        return socket;
    }

    @CanIgnoreReturnValue
    private long runStatement(Socket socket, String sql) throws IOException {
        sendText(socket, 'Q', sql);
        return readResponse(socket);
    }

    /** Reads up to ReadyForQuery, and returns the row count of the command tag. */
    @CanIgnoreReturnValue
    private long readResponse(Socket socket) throws IOException {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        long rowCount = 0;
        while (true) {
            byte type = input.readByte();
            byte[] body = new byte[input.readInt() - Integer.BYTES];
            input.readFully(body);
            String text = new String(body, UTF_8);
            if (type == 'Z') {
                return rowCount;
            } else if (type == 'E') {
                throw parseError(text);
            } else if (type == 'C') {
                rowCount = requireNonNullElse(
                        Longs.tryParse(text.substring(text.lastIndexOf(' ') + 1, text.length() - 1)), 0L);
            } else if (type == 'R' && Ints.fromByteArray(body) == PASSWORD_METHOD) {
                sendText(socket, 'p', requireNonNullElse(security.token(), ""));
            }
        }
    }

    private static ZaffreException parseError(String fields) {
        MatchResult message =
                ERROR_MESSAGE.matcher(fields).results().findFirst().orElseThrow();
        return new ZaffreException(
                ErrorCode.valueOf(requireNonNullElse(message.group(1), "INTERNAL_ERROR")), message.group(2));
    }

    private static void sendText(Socket socket, char type, String text) throws IOException {
        socket.getOutputStream()
                .write(Bytes.concat(new byte[] {(byte) type}, encodeMessage((text + '\0').getBytes(UTF_8))));
    }

    private static byte[] encodeMessage(byte[] body) {
        return Bytes.concat(Ints.toByteArray(Integer.BYTES + body.length), body);
    }
}
