package dev.zaffre.dispatch.layout;

import dev.zaffre.dispatch.layout.WorkerGrid.Range;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * Connects producers to the reducers of {@code fragment} in two hops. The keys are divided among channels, each of which has its own
 * reducers, and one relay for each range of workers. A producer sends to its range's relay of each channel, and a relay to the reducers
 * of its channel. So the streams of a task are the sum of those two counts, while the reducers are their product.
 *
 * @param producersByRange the producers that share relays
 * @param relayChain the steps of each relay
 */
record RelayedShuffle(
        TaskLayout layout,
        Fragment fragment,
        Map<Range, List<TaskGroupBuilder>> producersByRange,
        PlanNode relayChain) {
    /**
     * One share of the keys. All channels of a shuffle have the same number of reducers.
     *
     * @param findRelayWorker returns the worker of the relay for the producers of a range
     * @param reducerWorkers the worker of each reducer task
     */
    record Channel(ToIntFunction<Range> findRelayWorker, List<Integer> reducerWorkers) {}

    /** Returns the reducers, in partition order. The relays decode their rows, and partition them by {@code secondHashSeed}. */
    List<TaskGroupBuilder> addRepartitioningRelays(List<Channel> channels, long firstHashSeed, long secondHashSeed) {
        Output output = getProducer().output();
        int reducerCount = channels.getFirst().reducerWorkers().size();
        // Consecutive values share a channel, whose reducers are on different workers.
        Output firstOutput = output instanceof Output.Modulo modulo
                ? new Output.Modulo(modulo.column(), modulo.divisor() * reducerCount)
                : output;
        return addTasks(
                channels,
                new Hop(firstOutput, List.of(), firstHashSeed, 0, reducerCount),
                new Hop(output, List.of(), secondHashSeed, 0, 1));
    }

    /** Returns the reducers, in partition order. The producers make a frame for each of them, which its relay passes on unchanged. */
    List<TaskGroupBuilder> addForwardingRelays(List<Channel> channels) {
        Output output = getProducer().output();
        int reducerCount = channels.getFirst().reducerWorkers().size();
        return addTasks(
                channels, new Hop(output, List.of()).withForwardedPartitions(reducerCount), new Hop(output, List.of()));
    }

    private List<TaskGroupBuilder> addTasks(List<Channel> channels, Hop firstHop, Hop secondHop) {
        List<List<TaskGroupBuilder>> relaysByRange = new ArrayList<>();
        producersByRange.forEach((range, producers) -> {
            relaysByRange.add(channels.stream()
                    .map(channel ->
                            layout.addGroup(channel.findRelayWorker().applyAsInt(range), 1, getProducer(), relayChain))
                    .toList());
            firstHop.withConsumers(relaysByRange.getLast()).connect(producers);
        });
        List<TaskGroupBuilder> reducers = new ArrayList<>();
        IntStream.range(0, channels.size()).forEach(index -> {
            List<TaskGroupBuilder> channelReducers = channels.get(index).reducerWorkers().stream()
                    .map(workerIndex -> layout.addGroup(workerIndex, 1, fragment, null))
                    .toList();
            new Hop(secondHop.output(), channelReducers, secondHop.hashSeed(), reducers.size(), 1)
                    .connect(relaysByRange.stream()
                            .map(relays -> relays.get(index))
                            .toList());
            reducers.addAll(channelReducers);
        });
        return reducers;
    }

    private Fragment getProducer() {
        return producersByRange.values().iterator().next().getFirst().fragment;
    }
}
