package dev.zaffre.consensus;

import dev.zaffre.consensus.Envelope.RaftPacket;
import io.microraft.Ordered;
import io.microraft.QueryPolicy;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run of a MicroRaft node, on the thread, clock and network of a {@link CatalogNode}. */
final class RaftReplica {
    private static final RaftConfig CONFIG = RaftConfig.newBuilder()
            .setLeaderHeartbeatPeriodSecs(1)
            .setLeaderHeartbeatTimeoutSecs(2)
            .setLeaderElectionTimeoutMillis(1500)
            .setCommitCountToTakeSnapshot(128)
            .setTransferSnapshotsFromFollowersEnabled(false)
            .build();

    private final CatalogNode node;
    private final Environment environment;
    private final VoterGroup group;
    private final LogStore store;
    private final RaftClock clock;
    private final CatalogStateMachine stateMachine;
    private final RaftNode raft;
    private final Map<Long, CompletableFuture<LogState>> resultsByRequestId = new HashMap<>();
    private CompletableFuture<?> lastProposal = CompletableFuture.completedFuture(null);
    private CompletableFuture<?> lastRound = CompletableFuture.completedFuture(null);
    private long lastProposedSequence;
    private boolean mayCampaign;
    private boolean isStopped;

    /**
     * Starts from {@code log}, which is durable. Voters that start together would split their votes, so only one of them
     * {@code campaignsAtOnce}, and the others after a timeout.
     */
    RaftReplica(CatalogNode node, VoterGroup group, VoterLog log, boolean campaignsAtOnce) {
        this.node = node;
        this.group = group;
        environment = node.getEnvironment();
        mayCampaign = campaignsAtOnce;
        store = new LogStore(node, group, log);
        clock = new RaftClock(node);
        stateMachine = new CatalogStateMachine();
        raft = RaftNode.newBuilder()
                .setGroupId("catalog")
                .setConfig(CONFIG)
                .setRestoredState(store.restoreState(node.getSelf().id()))
                .setStore(store)
                .setStateMachine(stateMachine)
                .setExecutor(new Scheduler())
                .setTransport(new Sender())
                .setRandom(environment.getRandom())
                .setClock(clock.withZone(ZoneOffset.UTC))
                .build();
        var _ = raft.start();
    }

    VoterLog getDurableLog() {
        return store.getDurableLog();
    }

    @Nullable
    String findLeaderId() {
        return raft.getTerm().getLeaderEndpoint() instanceof Endpoint(String nodeId) ? nodeId : null;
    }

    /** Returns whether MicroRaft has terminated, as it does when a write to the disk fails. */
    boolean hasFailed() {
        return raft.getStatus() == RaftNodeStatus.TERMINATED;
    }

    void receivePacket(RaftPacket packet) {
        raft.handle(RaftCodec.decode(packet));
    }

    /** Returns the state after a linearizable operation. A repetition of a running request shares its result. */
    CompletableFuture<LogState> runOperation(long requestId, String operation) {
        resultsByRequestId.values().removeIf(CompletableFuture::isDone);
        return resultsByRequestId.computeIfAbsent(requestId, _ -> {
            CompletableFuture<Ordered<LogState>> result =
                    operation.equals(LogOperation.NONE) ? readState() : proposeOperation(operation);
            return result.thenApply(Ordered::getResult);
        });
    }

    /** Takes effect at once, like a crash: no queued task of this replica runs any more. */
    void stop() {
        isStopped = true;
    }

    private CompletableFuture<Ordered<LogState>> readState() {
        return raft.query(LogOperation.NONE, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty());
    }

    /** A proposal that repeats or conflicts with an earlier one cannot take effect, so a read answers it, which costs no write. */
    private CompletableFuture<Ordered<LogState>> proposeOperation(String operation) {
        return switch (LogOperation.decode(operation)) {
            case LogOperation.Batch batch ->
                batch.id() == stateMachine.state.version().findLastBatchId(batch.writerId())
                        ? readState()
                        : replicateBatch(operation);
            case LogOperation.Membership membership -> proposeMembership(membership.sequence(), operation);
        };
    }

    /** Batches that arrive during a round share the next. One write for each would keep a slow leader from its heartbeats. */
    private CompletableFuture<Ordered<LogState>> replicateBatch(String operation) {
        return lastRound.handle((_, _) -> operation).thenCompose(_ -> {
            CompletableFuture<Ordered<LogState>> result = replicateOperation(operation);
            lastRound = result;
            return result;
        });
    }

    private CompletableFuture<Ordered<LogState>> proposeMembership(long sequence, String operation) {
        if (sequence <= lastProposedSequence && !lastProposal.isCompletedExceptionally()) {
            return lastProposal.thenCompose(_ -> readState());
        }
        CompletableFuture<Ordered<LogState>> result = replicateOperation(operation);
        lastProposal = result;
        lastProposedSequence = sequence;
        return result;
    }

    /** A follower with a request in flight would get the entry only with the next heartbeat, unless a read is waiting. */
    private CompletableFuture<Ordered<LogState>> replicateOperation(String operation) {
        CompletableFuture<Ordered<LogState>> result = raft.replicate(operation);
        var _ = readState();
        return result;
    }

    private final class CatalogStateMachine implements StateMachine {
        private LogState state = group.initialState();

        @Override
        public Object runOperation(long commitIndex, Object operation) {
            setState(state.applyOperation(group, (String) operation));
            if (!operation.equals(LogOperation.NONE)) {
                store.compactIfDue(commitIndex, state);
            }
            return state;
        }

        @Override
        public void takeSnapshot(long commitIndex, Consumer<Object> chunkConsumer) {
            chunkConsumer.accept(new LocalSnapshot(state));
        }

        @Override
        public void installSnapshot(long commitIndex, List<Object> chunks) {
            setState(LogState.decode((String) chunks.getFirst()));
        }

        @Override
        public Object getNewTermOperation() {
            return LogOperation.NONE;
        }

        private void setState(LogState next) {
            state = next;
            if (next.isFinal()) {
                environment.execute(() -> {
                    if (group.equals(node.findGroup())) {
                        node.announceGroup(group.createSuccessor(next));
                    }
                });
            }
        }
    }

    private final class Scheduler implements RaftNodeExecutor {
        /** MicroRaft would let the timeout of an earlier election end the current one. */
        private @Nullable Runnable electionTimeoutTask;

        @Override
        public void execute(Runnable task) {
            environment.execute(() -> runUnlessStopped(task));
        }

        @Override
        public void submit(Runnable task) {
            execute(task);
        }

        /** MicroRaft's periods are fixed. Shortening each by up to half keeps the voters' timeouts out of phase. */
        @Override
        public void schedule(Runnable task, long delay, TimeUnit unit) {
            if (task instanceof LeaderElectionTimeoutTask) {
                electionTimeoutTask = task;
            }
            long nanos = (long) (unit.toNanos(delay) * clock.computeSlowdown());
            environment.schedule(Duration.ofNanos(environment.getRandom().nextLong(nanos / 2, nanos + 1)), () -> {
                mayCampaign = true;
                if (!(task instanceof LeaderElectionTimeoutTask) || task.equals(electionTimeoutTask)) {
                    runUnlessStopped(task);
                }
            });
        }

        private void runUnlessStopped(Runnable task) {
            if (!isStopped) {
                task.run();
                clock.setHasLeader(findLeaderId() != null);
            }
        }
    }

    private final class Sender implements Transport {
        @Override
        public void send(RaftEndpoint target, RaftMessage message) {
            if (isReachable(target) && (mayCampaign || !(message instanceof PreVoteRequest))) {
                node.sendMessage((String) target.getId(), RaftCodec.encode(message));
            }
        }

        @Override
        public boolean isReachable(RaftEndpoint endpoint) {
            return !endpoint.equals(Endpoint.ABSENT);
        }
    }
}
