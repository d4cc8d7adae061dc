package dev.zaffre.bench.history;

import dev.zaffre.bench.data.DatasetSpec;
import java.net.URI;
import java.util.Map;

/**
 * The parameters of a recorded run.
 *
 * @param timeoutMs how long a client waits for one page
 * @param warmUpEndMs the queries that arrived earlier are checked, but not timed
 */
public record Header(DatasetSpec dataset, long seed, long timeoutMs, long warmUpEndMs, Map<String, URI> urlsByNode)
        implements Event {}
