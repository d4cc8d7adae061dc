package dev.zaffre.client;

import java.io.IOException;
import java.io.InputStream;

/** Decodes a page while it arrives. A failed fetch is repeated, so {@link #decode} must have no side effect. */
public interface PageDecoder<T> {
    PageFormat getFormat();

    T decode(InputStream body) throws IOException;
}
