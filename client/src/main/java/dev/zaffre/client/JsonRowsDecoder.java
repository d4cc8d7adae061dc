package dev.zaffre.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;

/** Decodes a JSON page to an array of rows, each an array of values. */
public final class JsonRowsDecoder implements PageDecoder<JsonNode> {
    @Override
    public PageFormat getFormat() {
        return PageFormat.JSON;
    }

    @Override
    public JsonNode decode(InputStream body) throws IOException {
        return HttpConnections.JSON.readTree(body).required("rows");
    }
}
