package dev.zaffre.transport;

import dev.zaffre.common.ClusterVersions;
import java.io.IOException;

/**
 * What one end of a connection says about its release.
 *
 * @param clusterVersion that of the sender's catalog, or {@link #UNKNOWN}
 */
record VersionOffer(ClusterVersions supported, int clusterVersion) {
    static final int UNKNOWN = 0;

    /** Returns the newest version that both ends support. Throws unless there is one, and both support their cluster's. */
    int negotiateVersion(String peerName, VersionOffer peer) throws IOException {
        int version = Math.min(supported.newest(), peer.supported.newest());
        if (!supported.contains(version) || !peer.supported.contains(version)) {
            throw new IOException("the release of %s supports protocol %s, but this one %s"
                    .formatted(peerName, peer.supported.formatText(), supported.formatText()));
        }
        int knownVersion = Math.max(clusterVersion, peer.clusterVersion);
        if (knownVersion != UNKNOWN && !supported.contains(knownVersion)) {
            throw new IOException(supported.describeMismatch("this process", knownVersion));
        }
        if (knownVersion != UNKNOWN && !peer.supported.contains(knownVersion)) {
            throw new IOException(peer.supported.describeMismatch(peerName, knownVersion));
        }
        return version;
    }
}
