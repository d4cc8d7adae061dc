package dev.zaffre.broadcast;

import java.util.Map;

/** The images of one attempt of a query. Closing it frees the query-scoped ones; it may be closed more than once. */
public final class ImageLease implements AutoCloseable {
    private final Map<Integer, ImageDescriptor> descriptors;
    private final Runnable releaseAction;

    ImageLease(Map<Integer, ImageDescriptor> descriptors, Runnable releaseAction) {
        this.descriptors = Map.copyOf(descriptors);
        this.releaseAction = releaseAction;
    }

    /** Returns the descriptors by the id of their specification. */
    public Map<Integer, ImageDescriptor> getDescriptors() {
        return descriptors;
    }

    @Override
    public void close() {
        releaseAction.run();
    }
}
