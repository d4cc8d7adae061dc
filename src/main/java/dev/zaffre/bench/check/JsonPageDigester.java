package dev.zaffre.bench.check;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.zaffre.client.PageDecoder;
import dev.zaffre.client.PageFormat;
import dev.zaffre.client.ResultColumn;
import dev.zaffre.common.Json;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.stream.LongStream;

/** Digests a JSON page that starts at {@code offset}. */
record JsonPageDigester(List<ResultColumn> columns, DigestMode mode, long offset) implements PageDecoder<Digest> {
    @Override
    public PageFormat getFormat() {
        return PageFormat.JSON;
    }

    @Override
    public Digest decode(InputStream body) throws IOException {
        Digest digest = Digest.EMPTY;
        try (JsonParser parser = Json.TEXT.createParser(body)) {
            while (parser.nextToken() != null) {
                if (parser.isExpectedStartArrayToken() && "rows".equals(parser.currentName())) {
                    digest = mode == DigestMode.COUNT_ONLY ? countRows(parser) : hashRows(parser);
                }
            }
        }
        return digest;
    }

    private static Digest countRows(JsonParser parser) throws IOException {
        long rowCount = 0;
        while (parser.nextToken() == JsonToken.START_ARRAY) {
            parser.skipChildren();
            rowCount++;
        }
        return new Digest(rowCount, 0);
    }

    private Digest hashRows(JsonParser parser) throws IOException {
        LongStream.Builder rowHashes = LongStream.builder();
        while (parser.nextToken() == JsonToken.START_ARRAY) {
            long hash = RowHash.EMPTY_ROW;
            for (int index = 0; parser.nextToken() != JsonToken.END_ARRAY; index++) {
                hash = RowHash.appendValue(
                        hash, reduceValue(parser, columns.get(index).type()));
            }
            rowHashes.add(hash);
        }
        long[] hashes = rowHashes.build().toArray();
        return Digest.ofRows(hashes, hashes.length, offset, mode == DigestMode.ORDERED);
    }

    private static long reduceValue(JsonParser parser, String type) throws IOException {
        if (parser.currentToken() == JsonToken.VALUE_NULL) {
            return RowHash.NULL_VALUE;
        }
        if (parser.currentToken() == JsonToken.VALUE_NUMBER_INT && !type.equals("DOUBLE")) {
            return parser.getLongValue();
        }
        return RowHash.reduceText(parser.getText(), type);
    }
}
