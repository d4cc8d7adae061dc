package dev.zaffre.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.zaffre.client.BytesDecoder;
import dev.zaffre.client.PageFormat;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ResultReader;
import dev.zaffre.client.ZaffreClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** The part of the demo that creates a materialized view, and runs one query with and without it. */
final class ViewDemo {
    static final String QUERY = """
            SELECT t.region, count(*) AS sale_count, sum(s.amount) AS revenue
            FROM sales s JOIN store t ON s.store_id = t.store_id
            WHERE s.channel = 'web' GROUP BY t.region ORDER BY revenue DESC, t.region""";
    private static final String DEFINITION = """
            CREATE MATERIALIZED VIEW sales_by_store AS
            SELECT store_id, channel, count(*) AS sale_count, sum(amount) AS revenue
            FROM sales GROUP BY store_id, channel""";
    private static final Pattern SCAN = Pattern.compile("estimated_input_rows=(\\d+)\\W+Scan (\\w+)");

    private final ZaffreClient client;

    ViewDemo(ZaffreClient client) {
        this.client = client;
    }

    void createView() throws IOException {
        System.out.printf("%n%s;%n", DEFINITION);
        readCsv(QueryRequest.of(DEFINITION));
    }

    /** Prints the input of {@link #QUERY} with views off and on, and returns whether both answers are equal. */
    boolean compareAnswers() throws IOException {
        List<String> answers = new ArrayList<>();
        System.out.println();
        for (String setting : List.of("off", "on")) {
            Map<String, String> settings = Map.of("use_materialized_views", setting);
            answers.add(readCsv(QueryRequest.of(QUERY).withSettings(settings)));
            String plan = readCsv(QueryRequest.of("EXPLAIN " + QUERY).withSettings(settings));
            MatchResult scan = SCAN.matcher(plan).results().findFirst().orElseThrow();
            System.out.printf(
                    "With use_materialized_views = %s, the query aggregates about %,d rows of %s%n",
                    setting, Long.parseLong(scan.group(1)), scan.group(2));
        }
        boolean areEqual = answers.getFirst().equals(answers.getLast());
        System.out.println(areEqual ? "The two answers are equal" : "error: the two answers differ: " + answers);
        return areEqual;
    }

    private String readCsv(QueryRequest request) throws IOException {
        StringBuilder text = new StringBuilder();
        try (ResultReader<byte[]> reader = client.readResult(request, new BytesDecoder(PageFormat.CSV))) {
            while (reader.hasNextPage()) {
                text.append(new String(reader.readPage().content(), UTF_8));
            }
        }
        return text.toString();
    }
}
