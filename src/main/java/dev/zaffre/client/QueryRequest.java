package dev.zaffre.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * The body of a submission.
 *
 * @param retain keeps fetched rows until a fetch acknowledges them, for random access and parallel fetches
 * @param limit asks for a first JSON page of this size in the response, which saves a round trip
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record QueryRequest(
        String sql, boolean retain, @Nullable Long limit) {
    public static QueryRequest of(String sql) {
        return new QueryRequest(sql, false, null);
    }

    public static QueryRequest withFirstPage(String sql, long limit) {
        return new QueryRequest(sql, false, limit);
    }
}
