package dev.zaffre.exchange;

import dev.zaffre.exchange.StreamMessages.Credit;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.Transport;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Routes a node's stream messages to their queries. */
public final class ExchangeService {
    /**
     * How long frames wait for their query to start here, and how long a released query's late frames are dropped. It is
     * well above the time after which a coordinator abandons an attempt that a worker has not started.
     */
    private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final Map<String, QueryExchanges> queries = new ConcurrentHashMap<>();

    public ExchangeService(Transport transport) {
        transport.registerHandler(
                StreamMessages.DATA,
                (connection, data, payload) -> getQuery(data.stream().queryId())
                        .getInbox(data.stream().taskId())
                        .offer(connection, data, payload));
        transport.registerHandler(StreamMessages.CREDIT, (_, credit, _) -> addCredit(credit));
        transport.registerSyncHandler(StreamMessages.PING, (_, _) -> Empty.INSTANCE);
        var _ = transport.getScheduler().scheduleWithFixedDelay(this::removeUnusedQueries, 2, 2, TimeUnit.SECONDS);
    }

    /** Returns the streams of a query attempt, with the frames that came before it. The caller closes them. */
    public QueryExchanges openQuery(String queryId) {
        QueryExchanges query = getQuery(queryId);
        query.markInUse();
        return query;
    }

    private QueryExchanges getQuery(String queryId) {
        return queries.computeIfAbsent(queryId, QueryExchanges::new);
    }

    private void addCredit(Credit credit) {
        OutboundStream stream = getQuery(credit.stream().queryId()).findOutboundStream(credit.stream());
        if (stream != null) {
            stream.addCredit(credit);
        }
    }

    private void removeUnusedQueries() {
        long oldestNanos = System.nanoTime() - RETENTION_NANOS;
        queries.forEach((queryId, query) -> {
            if (query.isUnusedSince(oldestNanos)) {
                query.close();
                queries.remove(queryId);
            }
        });
    }
}
