package dev.zaffre.protocol.monitor;

import dev.zaffre.common.Futures;
import dev.zaffre.coordinator.query.Query;
import dev.zaffre.coordinator.query.QueryState;
import dev.zaffre.coordinator.query.QuerySummary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The body of {@code GET /v1/queries}; {@code countsByState} ignores the filters. */
record QueryList(List<QuerySummary> queries, int matchCount, Map<QueryState, Integer> countsByState) {

    /** The state is read once, because it may change during the sort. */
    private record Match(Query query, QueryState state) {}

    /** Waits briefly for the progress of the listed queries, and asks the workers about no other. */
    static QueryList fetch(List<Query> openQueries, @Nullable QueryState listedState, Listing listing) {
        Map<QueryState, Integer> countsByState = new EnumMap<>(QueryState.class);
        List<Match> matches = new ArrayList<>();
        for (Query query : openQueries) {
            QueryState state = query.getState();
            countsByState.merge(state, 1, Integer::sum);
            if ((listedState == null || listedState == state)
                    && listing.matchesQuery(query.getId(), query.getOwner().name(), query.getSql())) {
                matches.add(new Match(query, state));
            }
        }
        List<Query> listedQueries = matches.stream()
                .sorted(Comparator.comparing(Match::state)
                        .thenComparingLong(match -> match.query().getSubmitNanos()))
                .skip(listing.offset())
                .limit(listing.limit())
                .map(Match::query)
                .toList();
        Futures.whenAllEnd(listedQueries.stream().map(Query::refreshProgress).toList())
                .join();
        return new QueryList(listedQueries.stream().map(Query::createSummary).toList(), matches.size(), countsByState);
    }
}
