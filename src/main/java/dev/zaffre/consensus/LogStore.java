package dev.zaffre.consensus;

import com.google.common.collect.Lists;
import dev.zaffre.consensus.VoterLog.Entry;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.persistence.RestoredRaftState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Stores MicroRaft's state. A flush rewrites the entries after the snapshot, and the snapshot only if it is new. The store
 * takes its own snapshots, at intervals that follow the size of the catalog. */
final class LogStore implements RaftStore {
    private static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

    private static final int MIN_ENTRY_COUNT = 32;
    private static final int MAX_ENTRY_COUNT = 1024;
    private static final int MAX_LOG_LENGTH = 1 << 20;

    /** A snapshot is due once the flushes have written about 8 times its length, at 128 characters for each entry of the catalog. */
    private static final int FLUSHED_LENGTH_PER_KEY = 8 * 128;

    private final CatalogNode node;
    private final VoterGroup group;
    private VoterLog log;
    private VoterLog durableLog;

    /** {@code log} is already durable. */
    LogStore(CatalogNode node, VoterGroup group, VoterLog log) {
        this.node = node;
        this.group = group;
        this.log = log;
        durableLog = log;
    }

    VoterLog getDurableLog() {
        return durableLog;
    }

    RestoredRaftState restoreState(String nodeId) {
        RaftGroupMembersView members = createMembersView();
        String votedFor = log.votedFor();
        return new RestoredRaftState(
                MODELS.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(new Endpoint(nodeId))
                        .setVoting(true)
                        .build(),
                members,
                MODELS.createRaftTermPersistentStateBuilder()
                        .setTerm(log.term())
                        .setVotedFor(votedFor == null ? null : new Endpoint(votedFor))
                        .build(),
                log.snapshot().index() == 0 ? null : restoreSnapshot(log.snapshot(), members),
                log.entries().stream()
                        .map(entry -> MODELS.createLogEntryBuilder()
                                .setIndex(entry.index())
                                .setTerm(entry.term())
                                .setOperation(entry.operation())
                                .build())
                        .toList());
    }

    /** Replaces the entries up to the committed {@code index} with the resulting {@code state}, if that is due. The next flush stores it. */
    void compactIfDue(long index, LogState state) {
        List<Entry> entries = log.entries();
        int entryCount = (int) (index - log.snapshot().index());
        long logLength = entries.stream()
                .limit(entryCount)
                .mapToLong(entry -> entry.operation().length())
                .sum();
        long flushedLength = logLength * entryCount / 2;
        if (entryCount >= MAX_ENTRY_COUNT
                || logLength > MAX_LOG_LENGTH
                || (entryCount >= MIN_ENTRY_COUNT
                        && flushedLength
                                >= (long) FLUSHED_LENGTH_PER_KEY
                                        * state.version().entries().size())) {
            log = log.withEntries(
                    new Entry(index, entries.get(entryCount - 1).term(), state.encode()),
                    entries.stream().skip(entryCount));
        }
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) throws IOException {
        log = log.withVote(state.getTerm(), state.getVotedFor() instanceof Endpoint(String nodeId) ? nodeId : null);
        // A term without a vote or an entry is no promise, and writing it would double the duration of a vote.
        if (log.votedFor() != null) {
            flush();
        }
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        log = log.withEntries(
                log.snapshot(),
                Stream.concat(log.entries().stream(), entries.stream().map(LogStore::toEntry)));
    }

    /** A snapshot has one chunk. That of another voter replaces the whole log, unless the log has the entry at which it was taken. */
    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) throws IOException {
        if (chunk.getOperation() instanceof LocalSnapshot) {
            return;
        }
        Entry snapshot = toEntry(chunk);
        log = log.withEntries(
                snapshot,
                log.entries().stream()
                        .dropWhile(entry -> entry.index() != snapshot.index() || entry.term() != snapshot.term())
                        .skip(1));
        flush();
    }

    @Override
    public void truncateLogEntriesFrom(long firstIndex) {
        log = log.withEntries(log.snapshot(), log.entries().stream().filter(entry -> entry.index() < firstIndex));
    }

    @Override
    public void flush() throws IOException {
        if (!log.equals(durableLog)) {
            node.writeGroup(new StoredGroup(group, log));
            durableLog = log;
        }
    }

    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {
        // It is the node's id.
    }

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {
        // They are stored with the group.
    }

    @Override
    public void truncateLogEntriesUntil(long lastIndex) {
        // They stay until the store has a later snapshot.
    }

    @Override
    public void deleteSnapshotChunks(long logIndex, int chunkCount) {
        // A snapshot of one chunk is never incomplete.
    }

    /**
     * MicroRaft commits with two of four voters, but the restart rule relies on majorities. With a fifth member that never
     * responds, it takes three.
     */
    private RaftGroupMembersView createMembersView() {
        List<RaftEndpoint> members = new ArrayList<>(Lists.transform(group.listVoterIds(), Endpoint::new));
        if (members.size() == 4) {
            members.add(Endpoint.ABSENT);
        }
        return MODELS.createRaftGroupMembersViewBuilder()
                .setLogIndex(0)
                .setMembers(members)
                .setVotingMembers(members)
                .build();
    }

    private static SnapshotEntry restoreSnapshot(Entry snapshot, RaftGroupMembersView members) {
        SnapshotChunk chunk = MODELS.createSnapshotChunkBuilder()
                .setIndex(snapshot.index())
                .setTerm(snapshot.term())
                .setOperation(snapshot.operation())
                .setSnapshotChunkIndex(0)
                .setSnapshotChunkCount(1)
                .setGroupMembersView(members)
                .build();
        return MODELS.createSnapshotEntryBuilder()
                .setIndex(snapshot.index())
                .setTerm(snapshot.term())
                .setSnapshotChunks(List.of(chunk))
                .setGroupMembersView(members)
                .build();
    }

    private static Entry toEntry(BaseLogEntry entry) {
        return new Entry(entry.getIndex(), entry.getTerm(), (String) entry.getOperation());
    }
}
