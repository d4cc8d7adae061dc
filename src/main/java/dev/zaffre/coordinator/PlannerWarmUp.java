package dev.zaffre.coordinator;

import dev.zaffre.coordinator.query.QueryEngine;
import dev.zaffre.sql.QueryPlanner;

/** Exercises the planner in the background until the first real query comes, so that it never competes with one. */
final class PlannerWarmUp {
    private static final int ROUND_COUNT = 200;

    private volatile boolean loaded;
    private volatile boolean stopped;

    /** With {@code loadsOnly}, it ends once the classes are loaded. */
    PlannerWarmUp(boolean loadsOnly) {
        stopped = loadsOnly;
        Thread.ofPlatform().name("planner-warm-up").daemon().start(this::run);
    }

    /** Returns whether the planner's classes are loaded. */
    boolean isLoaded() {
        return loaded;
    }

    QueryEngine stopOnFirstQuery(QueryEngine engine) {
        return (user, statement, owner, replanner) -> {
            stop();
            return engine.prepare(user, statement, owner, replanner);
        };
    }

    void stop() {
        stopped = true;
    }

    private void run() {
        try {
            QueryPlanner.warmUp(0);
        } finally {
            loaded = true;
        }
        for (int round = 1; round < ROUND_COUNT && !stopped; round++) {
            QueryPlanner.warmUp(round);
        }
    }
}
