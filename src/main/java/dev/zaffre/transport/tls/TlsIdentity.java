package dev.zaffre.transport.tls;

import dev.zaffre.common.Certificates;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.NodeOptions;
import dev.zaffre.common.ReloadedValue;
import dev.zaffre.common.Setting;
import dev.zaffre.common.ZaffreException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLException;

/** The certificate and key with which a node accepts TLS connections. */
public record TlsIdentity(Path certificateFile, Path keyFile, Path caFile, String host) {
    /**
     * Returns nothing if the node has no TLS files and needs none. Throws INVALID_CONFIGURATION if it needs them.
     */
    public static Optional<TlsIdentity> load(NodeOptions options) {
        Configuration configuration = options.configuration();
        if (TlsSettings.FILES.stream().map(Setting::key).noneMatch(configuration.values()::containsKey)) {
            if (options.isExposed() && !configuration.get(TlsSettings.ALLOW_PLAINTEXT)) {
                throw new ZaffreException(
                        ErrorCode.INVALID_CONFIGURATION,
                        "TLS is required to bind " + options.bindHost() + ", which is not a loopback address. Set"
                                + " tls.certificate_file, tls.key_file and tls.ca_file, or on a trusted network"
                                + " tls.allow_plaintext=true");
            }
            return Optional.empty();
        }
        TlsIdentity identity = new TlsIdentity(
                requireFile(configuration, TlsSettings.CERTIFICATE_FILE),
                requireFile(configuration, TlsSettings.KEY_FILE),
                requireFile(configuration, TlsSettings.CA_FILE),
                options.advertisedHost());
        return Optional.of(identity);
    }

    public SslContext createServerContext() {
        return createServerContext(UnaryOperator.identity());
    }

    /** Returns a context that follows the files. Throws INVALID_CONFIGURATION if peers would reject their present content. */
    public SslContext createServerContext(UnaryOperator<SslContextBuilder> configureProtocol) {
        return new ReloadedSslContext(ReloadedValue.load(List.of(certificateFile, keyFile, caFile), () -> {
            verifyCertificate();
            return buildContext(configureProtocol);
        }));
    }

    private SslContext buildContext(UnaryOperator<SslContextBuilder> configureProtocol) {
        try {
            return configureProtocol
                    .apply(SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile()))
                    .build();
        } catch (SSLException | IllegalArgumentException e) {
            throw createError(
                    "%s %s is not the unencrypted PKCS#8 key of %s"
                            .formatted(TlsSettings.KEY_FILE.key(), keyFile, certificateFile),
                    e);
        }
    }

    /** Performs a handshake in memory, which checks the key, the chain and the host name just as a peer does. */
    private void verifyCertificate() {
        String subject = TlsSettings.CERTIFICATE_FILE.key() + " " + certificateFile;
        try {
            Certificates.readCertificates(certificateFile).getFirst().checkValidity();
        } catch (CertificateException e) {
            throw createError(subject + " has expired or is not valid yet", e);
        }
        EmbeddedChannel server =
                new EmbeddedChannel(buildContext(UnaryOperator.identity()).newHandler(ByteBufAllocator.DEFAULT));
        EmbeddedChannel client =
                new EmbeddedChannel(TlsConnector.buildContext(caFile).newHandler(ByteBufAllocator.DEFAULT, host, 0));
        try {
            while (!client.outboundMessages().isEmpty()) {
                transferBytes(client, server);
                transferBytes(server, client);
            }
        } catch (DecoderException e) {
            throw createError(
                    "%s must match %s %s, be signed by %s %s and name the advertised host %s"
                            .formatted(
                                    subject,
                                    TlsSettings.KEY_FILE.key(),
                                    keyFile,
                                    TlsSettings.CA_FILE.key(),
                                    caFile,
                                    host),
                    e);
        } finally {
            client.finishAndReleaseAll();
            server.finishAndReleaseAll();
        }
    }

    private static void transferBytes(EmbeddedChannel source, EmbeddedChannel target) {
        while (source.readOutbound() instanceof ByteBuf bytes) {
            target.writeInbound(bytes);
        }
    }

    private static Path requireFile(Configuration configuration, Setting<Optional<Path>> setting) {
        return configuration
                .get(setting)
                .orElseThrow(() -> new ZaffreException(
                        ErrorCode.INVALID_CONFIGURATION, setting.key() + " is required with the other tls settings"));
    }

    private static ZaffreException createError(String problem, Exception cause) {
        return new ZaffreException(
                ErrorCode.INVALID_CONFIGURATION, problem + ": " + TlsConnector.describeFailure(cause), cause);
    }
}
