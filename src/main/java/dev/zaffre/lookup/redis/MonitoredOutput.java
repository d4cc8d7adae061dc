package dev.zaffre.lookup.redis;

import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.output.CommandOutput;

/** The output of a command whose reply may take longer to arrive than a connection may be silent. */
abstract class MonitoredOutput extends CommandOutput<byte[], byte[], Boolean> {
    private volatile Runnable progressListener = () -> {};

    MonitoredOutput() {
        super(ByteArrayCodec.INSTANCE, true);
    }

    /** {@code listener} runs whenever a part of the reply arrives. */
    final void setProgressListener(Runnable listener) {
        progressListener = listener;
    }

    final void reportProgress() {
        progressListener.run();
    }
}
