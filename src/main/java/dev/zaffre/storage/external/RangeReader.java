package dev.zaffre.storage.external;

import dev.zaffre.common.StoredObject;
import java.io.InputStream;

/** Reads the objects that one external file refers to. Its methods block. Thread-safe. */
public interface RangeReader {
    /** See {@link ObjectStore#openRange}. */
    InputStream openRange(StoredObject object, long offset, long length);
}
