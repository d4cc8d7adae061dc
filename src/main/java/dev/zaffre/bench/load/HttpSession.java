package dev.zaffre.bench.load;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.zaffre.bench.check.Digest;
import dev.zaffre.bench.history.Protocol;
import dev.zaffre.bench.history.Request.NotReady;
import dev.zaffre.bench.history.Request.Response;
import dev.zaffre.bench.history.Request.Rows;
import dev.zaffre.client.FetchRequest;
import dev.zaffre.client.JsonRowsDecoder;
import dev.zaffre.client.PageDecoder;
import dev.zaffre.client.PageFormat;
import dev.zaffre.client.Query;
import dev.zaffre.client.QueryStatus;
import dev.zaffre.client.ZaffreClient;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One query of the HTTP API. */
final class HttpSession implements QuerySession {
    private final ZaffreClient client;
    private final Submission submission;
    private final Protocol protocol;

    private @Nullable Query query;

    HttpSession(ZaffreClient client, Submission submission, Protocol protocol) {
        this.client = client;
        this.submission = submission;
        this.protocol = protocol;
    }

    @Override
    public Protocol getProtocol() {
        return protocol;
    }

    @Override
    public Admission submitQuery(ReadPlan plan) throws IOException {
        query = client.submit(plan.createRequest(submission));
        return new Admission(query.getCoordinatorUrl(), query.getId());
    }

    @Override
    public Response fetchPage(ReadPlan plan, long offset, long limit) throws IOException {
        PageFormat format = protocol == Protocol.CSV ? PageFormat.CSV : plan.format();
        PageDecoder<Digest> decoder =
                submission.getDigestMode().createDecoder(format, getQuery().getColumns(), offset);
        return getQuery()
                .tryFetchPage(FetchRequest.of(offset, limit), decoder)
                .<Response>map(page -> new Rows(page.rowCount(), page.isEndOfResults(), page.content()))
                .orElseGet(NotReady::new);
    }

    @Override
    public Optional<List<List<String>>> fetchValues(long limit) throws IOException {
        return getQuery()
                .tryFetchPage(FetchRequest.of(0, limit), new JsonRowsDecoder())
                .map(page -> page.content()
                        .valueStream()
                        .map(row -> row.valueStream().map(JsonNode::asText).toList())
                        .toList());
    }

    @Override
    public QueryStatus fetchStatus() throws IOException {
        return getQuery().fetchStatus();
    }

    @Override
    public void deleteQuery() throws IOException {
        getQuery().close();
    }

    private Query getQuery() {
        return requireNonNull(query);
    }
}
