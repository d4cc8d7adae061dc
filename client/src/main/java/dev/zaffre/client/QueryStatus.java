package dev.zaffre.client;

import com.fasterxml.jackson.databind.JsonNode;

/** The state of a query, the rows that it has spooled so far, the server's statistics, and whether its result survives a crash. */
public record QueryStatus(State state, long rowCount, JsonNode error, JsonNode statistics, boolean isDurable) {
    public enum State {
        QUEUED,
        RUNNING,
        SPOOLED,
        FAILED,
        CANCELLED
    }

    public boolean isRunning() {
        return state == State.QUEUED || state == State.RUNNING;
    }
}
