package dev.zaffre.join;

import dev.zaffre.columnar.Batch;
import dev.zaffre.common.Futures;
import dev.zaffre.execution.Operator;
import dev.zaffre.join.image.Image;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Blocks until an image is loaded, and then delegates to an operator that reads it. */
public final class ImageOperator implements Operator {
    private final ImageHandle handle;
    private final Function<Image, Operator> delegateFactory;
    private @Nullable Operator delegate;

    public ImageOperator(ImageHandle handle, Function<Image, Operator> delegateFactory) {
        this.handle = handle;
        this.delegateFactory = delegateFactory;
    }

    @Override
    public boolean needsInput() {
        return delegate != null && delegate.needsInput();
    }

    @Override
    public void addInput(Batch batch) {
        Objects.requireNonNull(delegate).addInput(batch);
    }

    @Override
    public void finishInput() {
        Objects.requireNonNull(delegate).finishInput();
    }

    @Override
    public @Nullable Batch getOutput() {
        if (delegate == null) {
            if (!handle.getImage().isDone()) {
                return null;
            }
            delegate = delegateFactory.apply(getLoadedImage());
        }
        return delegate.isFinished() ? null : delegate.getOutput();
    }

    @Override
    public boolean isFinished() {
        return delegate != null && delegate.isFinished();
    }

    @Override
    public @Nullable CompletableFuture<?> getBlocker() {
        return delegate == null ? handle.getImage() : delegate.getBlocker();
    }

    @Override
    public boolean hasUnboundedRowCost() {
        return Objects.requireNonNull(delegate).hasUnboundedRowCost();
    }

    @Override
    public void releaseBuffers() {
        if (delegate != null) {
            delegate.releaseBuffers();
        }
    }

    @Override
    public void close() {
        if (delegate != null) {
            delegate.close();
        }
    }

    private Image getLoadedImage() {
        return Futures.getResult(handle.getImage());
    }
}
