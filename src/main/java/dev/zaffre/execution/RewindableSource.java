package dev.zaffre.execution;

/** A source that can take rows back, so that a consumer that holds its batch can let it {@link #releaseBuffers}. */
public interface RewindableSource extends SourceOperator {
    /** Makes the source emit the last {@code rowCount} rows of its last batch again. */
    void rewindRows(int rowCount);
}
