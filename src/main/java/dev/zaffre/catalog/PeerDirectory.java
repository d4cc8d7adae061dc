package dev.zaffre.catalog;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The nodes that a node has received a message from. Time is counted in ticks of the node's thread, so a node that was
 * paused suspects nobody. That thread writes; any thread may read.
 */
final class PeerDirectory {
    /** Above the longest heartbeat interval. */
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(3);

    private record Contact(Member member, Duration time) {}

    private final Member self;
    private final Map<String, Contact> contactsById = new ConcurrentSkipListMap<>();
    private volatile Duration time = Duration.ZERO;

    PeerDirectory(Member self) {
        this.self = self;
        contactsById.put(self.id(), new Contact(self, time));
    }

    Duration getTime() {
        return time;
    }

    void setTime(Duration newTime) {
        contactsById.put(self.id(), new Contact(self, newTime));
        time = newTime;
    }

    /** Returns whether this process was unknown. */
    boolean recordContact(Member member) {
        Contact previous = contactsById.put(member.id(), new Contact(member, time));
        return previous == null || !previous.member().equals(member);
    }

    /** Returns the process that sent the node's last message. */
    Optional<Member> findMember(String nodeId) {
        return Optional.ofNullable(contactsById.get(nodeId)).map(Contact::member);
    }

    /** Returns the time since the node's last message, or since this node's start. */
    Duration measureAbsence(String nodeId) {
        Contact contact = contactsById.get(nodeId);
        return contact == null ? time : time.minus(contact.time());
    }

    boolean isResponsive(String nodeId) {
        return contactsById.containsKey(nodeId) && !hasTimedOut(nodeId);
    }

    boolean hasTimedOut(String nodeId) {
        return measureAbsence(nodeId).compareTo(RESPONSE_TIMEOUT) > 0;
    }

    /** Returns the responsive nodes, this one included, in the order of their ids. */
    List<Member> listResponsiveMembers() {
        return contactsById.values().stream()
                .map(Contact::member)
                .filter(member -> isResponsive(member.id()))
                .toList();
    }
}
