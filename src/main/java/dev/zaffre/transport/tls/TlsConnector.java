package dev.zaffre.transport.tls;

import dev.zaffre.common.Certificates;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.ReloadedValue;
import dev.zaffre.common.ZaffreException;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;

/** Adds TLS to outbound channels. The peer's certificate must be signed by the CA and name the host. */
public final class TlsConnector {
    private final Supplier<SslContext> context;

    public TlsConnector(Path caFile) {
        context = ReloadedValue.load(List.of(caFile), () -> buildContext(caFile));
    }

    static SslContext buildContext(Path caFile) {
        try {
            return SslContextBuilder.forClient()
                    .trustManager(Certificates.readCertificates(caFile))
                    .endpointIdentificationAlgorithm("HTTPS")
                    .build();
        } catch (SSLException e) {
            throw ZaffreException.from(e);
        }
    }

    public SslHandler createHandler(NodeAddress address) {
        return context.get().newHandler(ByteBufAllocator.DEFAULT, address.host(), address.port());
    }

    /** Returns the message of the innermost cause, such as the expiry date, without the wrappers of Netty and the JDK. */
    public static String describeFailure(Throwable failure) {
        Throwable cause = failure.getCause();
        return cause == null ? String.valueOf(failure.getMessage()) : describeFailure(cause);
    }
}
