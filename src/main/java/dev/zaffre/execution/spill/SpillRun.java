package dev.zaffre.execution.spill;

import java.util.ArrayList;
import java.util.List;

/** A sequence of batches in a {@link SpillFile}, such as a sorted run or a hash partition. */
public final class SpillRun {
    /** The location of one encoded batch. */
    record Frame(long position, int byteCount, int checksum) {}

    private final List<Frame> frames = new ArrayList<>();
    private long readerByteCount;
    private boolean isOptional;

    /** Returns a run that only saves memory, so a failed write is no error; see {@link SpillFile#hasWriteFailed}. */
    public static SpillRun createOptional() {
        SpillRun run = new SpillRun();
        run.isOptional = true;
        return run;
    }

    public boolean isOptional() {
        return isOptional;
    }

    public boolean isEmpty() {
        return frames.isEmpty();
    }

    /** Returns an estimate of the memory that a {@link SpillReader} of this run needs. */
    public long getReaderByteCount() {
        return readerByteCount;
    }

    public long getByteCount() {
        return frames.stream().mapToLong(Frame::byteCount).sum();
    }

    List<Frame> getFrames() {
        return frames;
    }

    void addFrame(Frame frame, long decodedByteCount) {
        frames.add(frame);
        readerByteCount = Math.max(
                readerByteCount, (SpillReader.READ_AHEAD_FRAME_COUNT + 1L) * frame.byteCount() + decodedByteCount);
    }
}
