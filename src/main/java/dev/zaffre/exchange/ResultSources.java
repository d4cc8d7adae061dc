package dev.zaffre.exchange;

import dev.zaffre.memory.Buffer;

/** The source ids of the frames for a root task. They name the fragment too, because two scans have the same split ids. */
public final class ResultSources {
    /** The first fragments have non-negative source ids, with room for more splits. The others have negative ones. */
    private static final int NON_NEGATIVE_FRAGMENT_COUNT = 64;

    /** The ids of a plan with more fragments are ambiguous. */
    public static final int MAX_FRAGMENT_COUNT = 1024;

    private ResultSources() {}

    /** {@code splitId} may be Batch.NO_SOURCE, and counts as that if it does not fit. */
    public static int createSourceId(int fragmentId, int splitId) {
        boolean isNegative = fragmentId >= NON_NEGATIVE_FRAGMENT_COUNT;
        int radix = isNegative ? MAX_FRAGMENT_COUNT : NON_NEGATIVE_FRAGMENT_COUNT;
        int splitCode = splitId < Integer.MAX_VALUE / radix ? splitId + 1 : 0;
        int code = splitCode * radix + fragmentId % radix;
        return isNegative ? ~code : code;
    }

    public static int getFragmentId(int sourceId) {
        return sourceId < 0 ? ~sourceId % MAX_FRAGMENT_COUNT : sourceId % NON_NEGATIVE_FRAGMENT_COUNT;
    }

    public static int getSplitId(int sourceId) {
        return (sourceId < 0 ? ~sourceId / MAX_FRAGMENT_COUNT : sourceId / NON_NEGATIVE_FRAGMENT_COUNT) - 1;
    }

    /** Returns a sink that turns the split ids of the frames of {@code fragmentId} into source ids. */
    public static FrameSink qualifySources(FrameSink sink, int fragmentId) {
        return new DelegatingFrameSink(sink) {
            @Override
            public void write(Buffer frame, FrameTag tag) {
                int sourceId = createSourceId(fragmentId, tag.sourceId());
                super.write(frame, new FrameTag(sourceId, tag.rowCount(), tag.rowHash(), tag.endsSource()));
            }
        };
    }
}
