package dev.zaffre.bench.load;

import dev.zaffre.bench.workload.QueryKind;
import java.time.Duration;
import java.util.Map;

/**
 * The parameters of a run of a mix.
 *
 * @param dashboardRate dashboard queries per second in the steady mix
 * @param clientScale multiplies the number of closed-loop clients in each class
 * @param analystPeriod how long an analyst of the steady mix keeps a query open
 * @param analystRampUp the period over which the analysts of the steady mix submit their first queries
 * @param multipliers the mean number of queries that an analyst of the steady mix submits in place of each of a kind; 1 if absent
 * @param settings the session parameters of every query
 * @param timeout a dashboard query that takes longer has failed
 * @param checkInterval the oracle checks one in this many answers of each kind, and the 1st, 2nd, 4th, 8th and so on;
 *     0 checks none
 */
public record MixOptions(
        Mix mix,
        Duration warmUp,
        Duration duration,
        long seed,
        double dashboardRate,
        double clientScale,
        Duration analystPeriod,
        Duration analystRampUp,
        Map<QueryKind, Double> multipliers,
        Map<String, String> settings,
        Duration timeout,
        int checkInterval) {}
