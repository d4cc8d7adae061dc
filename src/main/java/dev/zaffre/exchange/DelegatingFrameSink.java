package dev.zaffre.exchange;

import dev.zaffre.memory.Buffer;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Passes every call on to another sink. A subclass overrides those that it observes. */
public abstract class DelegatingFrameSink implements FrameSink {
    private final FrameSink delegate;

    protected DelegatingFrameSink(FrameSink delegate) {
        this.delegate = delegate;
    }

    @Override
    public int getFrameSize() {
        return delegate.getFrameSize();
    }

    @Override
    public boolean isLocal() {
        return delegate.isLocal();
    }

    @Override
    public void write(Buffer frame, FrameTag tag) {
        delegate.write(frame, tag);
    }

    @Override
    public void finish(SplitCoverage coverage) {
        delegate.finish(coverage);
    }

    @Override
    public @Nullable CompletableFuture<?> flush() {
        return delegate.flush();
    }

    @Override
    public boolean spillFrames(long maxResidentBytes) {
        return delegate.spillFrames(maxResidentBytes);
    }

    @Override
    public void close() {
        delegate.close();
    }
}
