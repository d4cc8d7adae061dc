package dev.zaffre.testing;

import com.fasterxml.jackson.databind.JsonNode;
import dev.zaffre.client.FetchRequest;
import dev.zaffre.client.JsonRowsDecoder;
import dev.zaffre.client.Page;
import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ZaffreClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Reads results through the HTTP API, each row as its JSON text. */
public final class QueryRows {
    private static final int PAGE_SIZE = 5_000;

    private QueryRows() {}

    public static List<String> fetchAll(ZaffreClient client, String sql) throws IOException {
        try (Query query = client.submit(QueryRequest.of(sql))) {
            List<String> rows = new ArrayList<>();
            appendRemainingPages(query, rows);
            return rows;
        }
    }

    /** Appends the page that follows {@code rows}, and returns its end flag. */
    public static boolean appendPage(Query query, List<String> rows, int limit) throws IOException {
        Page<JsonNode> page = query.fetchPage(FetchRequest.of(rows.size(), limit), new JsonRowsDecoder());
        page.content().forEach(row -> rows.add(row.toString()));
        return page.isEndOfResults();
    }

    public static void appendRemainingPages(Query query, List<String> rows) throws IOException {
        boolean isEnd = false;
        while (!isEnd) {
            isEnd = appendPage(query, rows, PAGE_SIZE);
        }
    }
}
