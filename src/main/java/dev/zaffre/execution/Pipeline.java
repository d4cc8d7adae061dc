package dev.zaffre.execution;

import dev.zaffre.columnar.Batch;
import dev.zaffre.common.Futures;
import dev.zaffre.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Moves batches through the operators of one task, from a source to a sink. It always advances the operator nearest to
 * the sink, and asks an operator for output only while every later one needs input, which is what keeps borrowed
 * batches valid. Not thread-safe.
 */
public final class Pipeline {
    private final List<PipelineStage> stages = new ArrayList<>();
    private final List<CompletableFuture<?>> closings = new ArrayList<>();
    /** The operators before this index are closed. */
    private int firstOpenIndex;
    /** The operator that the last call of {@link #advance} stopped at. */
    private int stalledIndex;

    private @Nullable InputMeter inputMeter;

    InputMeter addInputMeter(List<PlanNode> steps) {
        inputMeter = new InputMeter(
                steps,
                meter -> stages.subList(firstOpenIndex, stages.size()).stream()
                        .mapToLong(stage -> stage.operator.computeMaxGrowth(meter))
                        .sum());
        return inputMeter;
    }

    /** Appends an operator; the last one is the sink, which emits nothing. */
    public void addOperator(OperatorFactory factory, FragmentContext fragment) {
        OperatorContext context = new OperatorContext(fragment);
        try {
            stages.add(new PipelineStage(factory.createOperator(context), context));
        } catch (RuntimeException e) {
            context.close();
            throw e;
        }
    }

    public boolean isFinished() {
        return stages.getLast().operator.isFinished();
    }

    /** Does one unit of work, and returns the future to wait for if none was possible. */
    public @Nullable CompletableFuture<?> advance() {
        for (int index = stages.size() - 1; ; index--) {
            PipelineStage stage = stages.get(index);
            Batch batch = stage.operator.isFinished() ? null : stage.getOutput();
            if (batch != null) {
                if (inputMeter != null) {
                    inputMeter.recordInput(index + 1, batch, /* hasSourceEnded= */ firstOpenIndex > 0);
                }
                stages.get(index + 1).addInput(batch);
                return null;
            }
            if (stage.operator.isFinished()) {
                if (index + 1 < stages.size()) {
                    stages.get(index + 1).operator.finishInput();
                    closeOperatorsBefore(index + 1);
                    if (inputMeter != null) {
                        inputMeter.recordInputEnd(index + 1);
                    }
                }
                return null;
            }
            if (index == firstOpenIndex || !stage.operator.needsInput()) {
                stalledIndex = index;
                return findBlocker();
            }
            if (stage.hasPendingInput()) {
                stage.addNextSlice();
                return null;
            }
        }
    }

    /** Returns whether the last call of {@link #advance} waited for the sink. */
    public boolean isBlockedBySink() {
        return stalledIndex == stages.size() - 1;
    }

    /**
     * Asks the operators to release memory while the task waits, and returns the future after which to call again;
     * absent if they have nothing more to release.
     */
    public @Nullable CompletableFuture<?> releaseMemory() {
        for (int index = stages.size() - 1; index >= firstOpenIndex; index--) {
            Operator operator = stages.get(index).operator;
            if (operator.releaseMemory()) {
                CompletableFuture<?> blocker = operator.getBlocker();
                return blocker != null ? blocker : CompletableFuture.completedFuture(null);
            }
        }
        return null;
    }

    /**
     * Frees the scratch memory of the operators whose last output is not in use. The sink must accept a batch while it is
     * blocked, and be done with it at once: each call gives it one pending slice.
     */
    public void releaseBuffers() {
        if (stages.getLast().hasPendingInput()) {
            stages.getLast().addNextSlice();
        }
        for (int index = stages.size() - 1; index >= firstOpenIndex; index--) {
            PipelineStage stage = stages.get(index);
            stage.operator.releaseBuffers();
            if (stage.hasPendingInput() || (index < stages.size() - 1 && !stage.operator.needsInput())) {
                return;
            }
        }
    }

    /** Starts to swap out the memory that the operators cannot release themselves. Returns false if their I/O is still running. */
    boolean tryStartSwap() {
        List<PipelineStage> openStages = stages.subList(firstOpenIndex, stages.size());
        if (!openStages.stream().allMatch(stage -> stage.context.whenIoIsDone().isDone())) {
            return false;
        }
        openStages.stream()
                .filter(stage -> stage.operator.isSwappable())
                .forEach(stage -> stage.swap = new SwappedMemory(stage.context));
        return true;
    }

    /** As {@link SwappedMemory#continueTransfer}. Until it returns null, only {@link #close} may be called besides. */
    @Nullable
    CompletableFuture<?> continueSwap(boolean isNeeded) {
        List<CompletableFuture<?>> blockers = new ArrayList<>();
        for (PipelineStage stage : stages) {
            CompletableFuture<?> blocker = stage.swap == null ? null : stage.swap.continueTransfer(isNeeded);
            if (blocker == null) {
                stage.swap = null;
            } else {
                blockers.add(blocker);
            }
        }
        return blockers.isEmpty() ? null : CompletableFuture.anyOf(blockers.toArray(CompletableFuture[]::new));
    }

    /** Closes every operator; the future completes when their memory is freed. */
    public CompletableFuture<?> close() {
        closeOperatorsBefore(stages.size());
        return Futures.whenAllEnd(closings);
    }

    /** Returns the classes of the operators. Any thread may call it. */
    String getOperatorNames() {
        StringJoiner names = new StringJoiner(" ");
        for (PipelineStage stage : stages.toArray(new PipelineStage[0])) {
            if (stage != null) {
                names.add(stage.operator.getName());
            }
        }
        return names.toString();
    }

    /** Returns the class of the operator that {@link #advance} last stopped at. Any thread may call it. */
    String getStalledOperatorName() {
        PipelineStage[] snapshot = stages.toArray(new PipelineStage[0]);
        int index = stalledIndex;
        return index < snapshot.length && snapshot[index] != null ? snapshot[index].operator.getName() : "";
    }

    private @Nullable CompletableFuture<?> findBlocker() {
        CompletableFuture<?> stalledBlocker = stages.get(stalledIndex).operator.getBlocker();
        if (stalledBlocker == null) {
            return null;
        }
        List<CompletableFuture<?>> blockers = new ArrayList<>(List.of(stalledBlocker));
        for (PipelineStage stage : stages.subList(stalledIndex + 1, stages.size())) {
            CompletableFuture<?> blocker = stage.operator.getBlocker();
            if (blocker != null) {
                blockers.add(blocker);
            }
        }
        return blockers.size() == 1
                ? stalledBlocker
                : CompletableFuture.anyOf(blockers.toArray(CompletableFuture[]::new));
    }

    private void closeOperatorsBefore(int endIndex) {
        for (; firstOpenIndex < endIndex; firstOpenIndex++) {
            Operator operator = stages.get(firstOpenIndex).operator;
            OperatorContext context = stages.get(firstOpenIndex).context;
            SwappedMemory swap = stages.get(firstOpenIndex).swap;
            closings.add(context.whenIoIsDone().handle((_, _) -> {
                try (swap) {
                    operator.close();
                } finally {
                    context.close();
                }
                return true;
            }));
        }
    }
}
