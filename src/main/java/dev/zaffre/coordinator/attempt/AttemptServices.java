package dev.zaffre.coordinator.attempt;

import dev.zaffre.common.EventClock;
import dev.zaffre.coordinator.retry.WorkerHealth;

/** What all attempts of a coordinator share. */
public record AttemptServices(EventClock clock, WorkerHealth health, AttemptRunner attempts, Hedging hedging) {}
