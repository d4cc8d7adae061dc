package dev.zaffre.protocol.postgres;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The remaining work of a session's current message, so that a wait holds no thread. The steps that a step adds run in order
 * right after it, ahead of all others. So code that follows a call which may add steps must be a step too. Not thread-safe.
 */
final class Steps {
    private record Step(@Nullable CompletableFuture<?> blocker, Runnable action, Runnable failureAction) {}

    private final ArrayDeque<Step> pendingSteps = new ArrayDeque<>();
    private final List<Step> addedSteps = new ArrayList<>();
    private boolean isSuspended;

    void addStep(Runnable action) {
        addedSteps.add(new Step(null, action, () -> {}));
    }

    /** Adds a step that runs once {@code blocker} has completed or failed. */
    void addStepAfter(CompletableFuture<?> blocker, Runnable action) {
        addedSteps.add(new Step(blocker, action, () -> {}));
    }

    /** Adds a step, and runs {@code failureAction} if that step or one that it adds throws. */
    void addGuardedStep(Runnable action, Runnable failureAction) {
        addStep(() -> {
            pendingSteps.addFirst(new Step(null, () -> {}, failureAction));
            action.run();
        });
    }

    /** Makes the remaining steps wait for the client's next message. */
    void suspendSteps() {
        isSuspended = true;
    }

    boolean isSuspended() {
        return isSuspended;
    }

    /** Runs {@code action} ahead of the suspended steps. */
    void resumeSteps(Runnable action) {
        isSuspended = false;
        addStep(action);
    }

    /** Returns the future after which to call again, or null if no step remains. If a step throws, the others are dropped. */
    @Nullable
    CompletableFuture<?> runSteps() {
        try {
            while (true) {
                addedSteps.reversed().forEach(pendingSteps::addFirst);
                addedSteps.clear();
                Step step = pendingSteps.peekFirst();
                if (step == null || isSuspended) {
                    return null;
                }
                if (step.blocker() != null && !step.blocker().isDone()) {
                    return step.blocker();
                }
                pendingSteps.removeFirst().action().run();
            }
        } catch (RuntimeException | Error e) {
            List<Step> droppedSteps = List.copyOf(pendingSteps);
            isSuspended = false;
            pendingSteps.clear();
            addedSteps.clear();
            droppedSteps.forEach(step -> step.failureAction().run());
            throw e;
        }
    }
}
