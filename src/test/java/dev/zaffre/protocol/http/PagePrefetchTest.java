package dev.zaffre.protocol.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.bench.check.Digest;
import dev.zaffre.bench.check.DigestMode;
import dev.zaffre.client.PageFormat;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PagePrefetchTest {
    private static final int PAGE_ROW_COUNT = 70_001;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"application/json", "text/csv"})
    void aPrefetchedPageHasTheContentOfAStreamedOne(String mediaType) {
        try (ApiHarness api = new ApiHarness(directory, "node.cpu_count=4")) {
            String queryId = spoolPages(api, 3);
            api.fetchAs(mediaType, queryId, 0, PAGE_ROW_COUNT);
            api.fetchAs(mediaType, queryId, PAGE_ROW_COUNT, PAGE_ROW_COUNT);

            byte[] prefetched = api.fetchAs(mediaType, queryId, 2L * PAGE_ROW_COUNT, PAGE_ROW_COUNT)
                    .response()
                    .body();
            byte[] streamed = api.fetchAs(mediaType, queryId, 2L * PAGE_ROW_COUNT, PAGE_ROW_COUNT)
                    .response()
                    .body();

            assertThat(streamed).hasSizeGreaterThan(PAGE_ROW_COUNT);
            assertThat(Arrays.mismatch(prefetched, streamed)).isEqualTo(-1);
        }
    }

    @Test
    void aPrefetchedArrowPageHasTheRowsOfAStreamedOne() throws IOException {
        try (ApiHarness api = new ApiHarness(directory, "node.cpu_count=4")) {
            String queryId = spoolPages(api, 3);
            List<Digest> digests = new ArrayList<>();
            for (long pageIndex : new long[] {0, 1, 2, 2}) {
                byte[] body = api.fetchAs(
                                ArrowPageEncoder.CONTENT_TYPE, queryId, pageIndex * PAGE_ROW_COUNT, PAGE_ROW_COUNT)
                        .response()
                        .body();
                digests.add(DigestMode.ORDERED
                        .createDecoder(PageFormat.ARROW, List.of(), 0)
                        .decode(new ByteArrayInputStream(body)));
            }

            assertThat(digests.get(2)).isEqualTo(digests.get(3)).isNotEqualTo(digests.get(1));
            assertThat(digests.get(2).rowCount()).isEqualTo(PAGE_ROW_COUNT);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"256MB", "4MB"})
    void pagesStayExactWhenThePredictionIsWrongOrItsMemoryIsRefused(String bufferLimit) {
        try (ApiHarness api = new ApiHarness(directory, "node.cpu_count=4", "http.buffer_limit=" + bufferLimit)) {
            String queryId = spoolPages(api, 5);
            long offset = 0;
            for (int limit : new int[] {PAGE_ROW_COUNT, PAGE_ROW_COUNT, PAGE_ROW_COUNT, PAGE_ROW_COUNT + 1}) {
                api.fetchPage(queryId, offset, limit).assertPage(offset, limit, false);
                offset += limit;
            }
            api.fetchPage(queryId, offset, PAGE_ROW_COUNT).assertPage(offset, PAGE_ROW_COUNT, true);
        }
    }

    @Test
    void aPrefetchedPageOfADeletedQueryIsFreedAndNotSent() {
        try (ApiHarness api = new ApiHarness(directory)) {
            String queryId = spoolPages(api, 3);
            api.fetchPage(queryId, 0, PAGE_ROW_COUNT);
            api.fetchPage(queryId, PAGE_ROW_COUNT, PAGE_ROW_COUNT);

            api.deleteQuery(queryId);

            assertThat(api.fetchPage(queryId, 2L * PAGE_ROW_COUNT, PAGE_ROW_COUNT)
                            .getStatus())
                    .isGreaterThanOrEqualTo(400);
            api.waitUntilEmpty();
        }
    }

    @Test
    void parallelFetchesInAnyOrderGetTheirOwnPages() {
        try (ApiHarness api = new ApiHarness(directory, "node.cpu_count=8")) {
            String queryId = spoolPages(api, 9);
            for (List<Integer> pageIndexes : List.of(List.of(0, 1, 2), List.of(4, 3, 5), List.of(6, 8, 7))) {
                var replies = pageIndexes.stream()
                        .map(index -> api.fetchAsync(
                                queryId, "limit=" + PAGE_ROW_COUNT + "&offset=" + index * PAGE_ROW_COUNT))
                        .toList();
                for (int index = 0; index < replies.size(); index++) {
                    replies.get(index)
                            .join()
                            .assertPage((long) pageIndexes.get(index) * PAGE_ROW_COUNT, PAGE_ROW_COUNT, false);
                }
            }
            api.deleteQuery(queryId);
            api.waitUntilEmpty();
        }
    }

    private static String spoolPages(ApiHarness api, int pageCount) {
        String queryId =
                api.submitQuery(FakeQuery.createProducing((long) pageCount * PAGE_ROW_COUNT + 1), ",\"retain\":true");
        api.waitUntilSpooled(queryId);
        return queryId;
    }
}
