package dev.zaffre.storage.object;

import dev.zaffre.common.StoredObject;
import java.io.OutputStream;

/** The content of a new object, which nobody sees before {@link #commit}. Not thread-safe. */
public abstract class ObjectUpload extends OutputStream {
    /** Returns the object once it is durable. */
    public abstract StoredObject commit();

    @Override
    public abstract void write(byte[] bytes, int offset, int length);

    @Override
    public final void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    /** Discards the content unless it is committed. */
    @Override
    public abstract void close();
}
