package dev.zaffre.table.catalog;

import java.util.List;

/**
 * Appends of several open changes of one coordinator, which one entry of the log commits. No node deletes their files before this
 * is closed, even if a change ends meanwhile.
 *
 * <p>The log validates only that the oldest change is open. That suffices, because another coordinator aborts all changes of a lost one
 * that it knows, in one batch, and it knows the oldest if it knows any. The others end like changes that have not committed.
 */
public final class ChangeGroup implements AutoCloseable {
    /** {@code change} adds {@code rowCount} rows to the table of the group. */
    public record Member(CatalogChange change, long rowCount) {}

    private final CatalogPublisher publisher;
    private final List<Member> members;
    private final long oldestChangeId;

    /** Throws BUSY if one of {@code members} has ended or was aborted. */
    public ChangeGroup(List<Member> members) {
        this.members = List.copyOf(members);
        publisher = members.getFirst().change().getPublisher();
        oldestChangeId = publisher.retainChanges(listChangeIds());
    }

    long getOldestChangeId() {
        return oldestChangeId;
    }

    List<Member> getMembers() {
        return members;
    }

    @Override
    public void close() {
        publisher.releaseChanges(listChangeIds());
    }

    private List<Long> listChangeIds() {
        return members.stream().map(member -> member.change().getId()).toList();
    }
}
