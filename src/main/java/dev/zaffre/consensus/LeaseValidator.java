package dev.zaffre.consensus;

import dev.zaffre.consensus.Envelope.ValidationRequest;
import dev.zaffre.consensus.Envelope.ValidationResponse;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;

/**
 * Validates a lease without a leader and without a write. If no durable log of a majority changes the lease or ends the group,
 * then no such commit exists. A later version does not matter, committed or not, until a writer counts on the lease's expiry, and
 * {@link Confirmations} first tells a majority of that.
 */
final class LeaseValidator {
    private record Validation(
            VoterGroup group, Map<String, Long> generationsByVoterId, CompletableFuture<LogState> result) {}

    private final CatalogNode node;
    private final Map<Long, Validation> validationsByRequestId = new LinkedHashMap<>();

    LeaseValidator(CatalogNode node) {
        this.node = node;
    }

    /**
     * Returns a committed state with every version that was confirmed before this call. Times out if {@code lease}, which is
     * this node's in a committed state of {@code group}, was replaced before this call, or if the node leaves {@code group}.
     */
    CompletableFuture<LogState> validateLease(VoterGroup group, Lease lease) {
        Environment environment = node.getEnvironment();
        long requestId = environment.getRandom().nextLong();
        Validation validation = new Validation(group, new HashMap<>(), new CompletableFuture<>());
        validationsByRequestId.put(requestId, validation);
        group.listVoterIds().forEach(id -> node.sendMessage(id, new ValidationRequest(requestId, lease)));
        environment.schedule(Lease.DURATION, () -> {
            validationsByRequestId.remove(requestId);
            validation.result().completeExceptionally(new TimeoutException());
        });
        return validation.result();
    }

    void receiveResponse(String voterId, ValidationResponse response) {
        Validation validation = validationsByRequestId.get(response.requestId());
        if (validation != null) {
            validation.generationsByVoterId().put(voterId, response.noticedGeneration());
        }
        completeValidations();
    }

    /** Completes the validations for which the newest version that the node knows to be committed suffices. */
    void completeValidations() {
        LogState state = node.getCommittedState();
        for (Validation validation : List.copyOf(validationsByRequestId.values())) {
            long voterCount = validation.generationsByVoterId().values().stream()
                    .filter(generation -> generation <= state.version().generation())
                    .count();
            if (2 * voterCount > validation.group().voters().size()
                    && validation.group().equals(node.findGroup())) {
                validation.result().complete(state);
            }
        }
    }
}
