package dev.zaffre.dispatch.layout;

import dev.zaffre.dispatch.layout.TaskGroup.Input;
import dev.zaffre.dispatch.layout.TaskGroup.Route;
import dev.zaffre.exchange.InputOrder;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Output;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The streams from every task of some producers to every task of {@code consumers}, or of a producer's only consumer.
 *
 * @param firstPartition the range partition that the first consumer task starts at
 * @param partitionsPerTask how many consecutive range partitions each consumer task gets
 * @param consumersByBucket the index in {@code consumers} for each of the output's buckets; empty if rows are not routed by those
 * @param forwardedPartitionCount for how many partitions each consumer forwards frames; 0 if the consumers decode their rows
 */
record Hop(
        Output output,
        List<TaskGroupBuilder> consumers,
        long hashSeed,
        int firstPartition,
        int partitionsPerTask,
        List<Integer> consumersByBucket,
        int forwardedPartitionCount) {
    static final int ALL_CONSUMERS = -1;

    /** The rows of all tasks go to {@code consumers} as {@code output} prescribes. */
    Hop(Output output, List<TaskGroupBuilder> consumers) {
        this(output, consumers, 0, 0, 1);
    }

    Hop(Output output, List<TaskGroupBuilder> consumers, long hashSeed, int firstPartition, int partitionsPerTask) {
        this(output, consumers, hashSeed, firstPartition, partitionsPerTask, List.of(), 0);
    }

    Hop withConsumers(List<TaskGroupBuilder> otherConsumers) {
        return new Hop(
                output,
                otherConsumers,
                hashSeed,
                firstPartition,
                partitionsPerTask,
                consumersByBucket,
                forwardedPartitionCount);
    }

    Hop withForwardedPartitions(int partitionCount) {
        return new Hop(
                output, consumers, hashSeed, firstPartition, partitionsPerTask, consumersByBucket, partitionCount);
    }

    /** The producers that reach all consumers get the first input indexes, which are then the same in each consumer. */
    void connect(List<TaskGroupBuilder> producers) {
        int sharedStreamCount = 0;
        for (TaskGroupBuilder producer : producers) {
            if (producer.getConsumerIndex() == ALL_CONSUMERS) {
                producer.setOutput(this, sharedStreamCount);
                sharedStreamCount += producer.taskCount;
            }
        }
        int[] streamCounts = new int[consumers.size()];
        Arrays.fill(streamCounts, sharedStreamCount);
        for (TaskGroupBuilder producer : producers) {
            if (producer.getConsumerIndex() != ALL_CONSUMERS) {
                producer.setOutput(this, streamCounts[producer.getConsumerIndex()]);
                streamCounts[producer.getConsumerIndex()] += producer.taskCount;
            }
        }
        for (int index = 0; index < streamCounts.length; index++) {
            consumers.get(index).setInput(createInput(streamCounts[index]), this, producers);
        }
    }

    /** Returns the consumers of a producer whose {@link TaskGroupBuilder#getConsumerIndex} is {@code consumerIndex}. */
    List<TaskGroupBuilder> selectConsumers(int consumerIndex) {
        return consumerIndex == ALL_CONSUMERS ? consumers : List.of(consumers.get(consumerIndex));
    }

    /** Returns the route of one producer; {@code rangeBounds} are those between all partitions of a range output. */
    Route toRoute(
            int consumerIndex,
            int firstInputIndex,
            List<List<Literal>> rangeBounds,
            List<Integer> unhashedColumns,
            boolean awaitsDemand) {
        int boundCount = output instanceof Output.Range && !rangeBounds.isEmpty()
                ? TaskGroupBuilder.countTasks(consumers) * Math.max(1, forwardedPartitionCount)
                : 1;
        return new Route(
                output,
                selectConsumers(consumerIndex).stream()
                        .map(TaskGroupBuilder::toDestination)
                        .toList(),
                firstInputIndex,
                hashSeed,
                IntStream.range(1, boundCount)
                        .mapToObj(task -> rangeBounds.get(firstPartition + task * partitionsPerTask - 1))
                        .toList(),
                consumerIndex == ALL_CONSUMERS ? consumersByBucket : List.of(),
                forwardedPartitionCount == 0 && consumers.getFirst().forwardsFrames(),
                unhashedColumns,
                forwardedPartitionCount,
                awaitsDemand);
    }

    private Input createInput(int streamCount) {
        return switch (output) {
            case Output.Merge merge
            when streamCount > 1 -> new Input(streamCount, InputOrder.MERGED, merge.order(), false);
            case Output.Concatenate _ -> new Input(streamCount, InputOrder.SEQUENTIAL, List.of(), false);
            default -> new Input(streamCount, InputOrder.ARRIVAL, List.of(), forwardedPartitionCount > 0);
        };
    }
}
