package dev.zaffre.bench.history;

import java.util.Map;

/** The gauges of a node, read at some moment of {@code time}. */
public record Sample(String node, Interval time, Map<String, Double> gauges) implements Event {}
