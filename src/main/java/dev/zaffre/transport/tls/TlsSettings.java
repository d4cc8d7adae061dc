package dev.zaffre.transport.tls;

import dev.zaffre.common.Setting;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The PEM files that make every port of a node use TLS. A node has all three or none. */
public final class TlsSettings {
    public static final Setting<Optional<Path>> CERTIFICATE_FILE = Setting.ofFile(
            "tls.certificate_file",
            "The node's PEM certificate, which names its advertised host, followed by any intermediate ones. With it,"
                    + " every port uses TLS.");
    public static final Setting<Optional<Path>> KEY_FILE =
            Setting.ofFile("tls.key_file", "The key of tls.certificate_file, as unencrypted PKCS#8 PEM.");
    public static final Setting<Optional<Path>> CA_FILE =
            Setting.ofFile("tls.ca_file", "The PEM certificates that those of all nodes must be signed by.");
    public static final Setting<Boolean> ALLOW_PLAINTEXT = Setting.ofBoolean(
            "tls.allow_plaintext",
            "Whether a node may bind an address other than loopback without TLS. Whoever can read the network can then"
                    + " read tokens and rows.",
            false);

    static final List<Setting<?>> FILES = List.of(CERTIFICATE_FILE, KEY_FILE, CA_FILE);

    public static final List<Setting<?>> ALL = List.of(CERTIFICATE_FILE, KEY_FILE, CA_FILE, ALLOW_PLAINTEXT);

    private TlsSettings() {}
}
