package dev.zaffre.protocol.monitor;

import com.google.common.base.CharMatcher;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.protocol.http.ApiRequests;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The search and the page that a request selects from a list. */
record Listing(String search, long offset, long limit) {
    private static final String DEFAULT_LIMIT = "100";
    private static final int MAX_LIMIT = 1000;

    static Listing parse(Map<String, String> parameters) {
        long limit = ApiRequests.parseCount("limit", parameters.getOrDefault("limit", DEFAULT_LIMIT), 1);
        if (limit > MAX_LIMIT) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST, "limit is " + limit + ", expected at most " + MAX_LIMIT);
        }
        return new Listing(
                parameters.getOrDefault("search", "").strip(),
                ApiRequests.parseCount("offset", parameters.getOrDefault("offset", "0"), 0),
                limit);
    }

    boolean matchesQuery(String queryId, String userName, String sql) {
        return queryId.startsWith(search) || userName.equals(search) || matchesText(sql);
    }

    /** It ignores letter case and white space. */
    boolean matchesText(String text) {
        return normalizeText(text).contains(normalizeText(search));
    }

    <T> List<T> selectPage(List<T> matches) {
        return matches.stream().skip(offset).limit(limit).toList();
    }

    private static String normalizeText(String text) {
        return CharMatcher.whitespace().removeFrom(text).toLowerCase(Locale.ROOT);
    }
}
