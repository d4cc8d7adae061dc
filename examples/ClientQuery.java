// Reads a result with Zaffre's Java client. Usage: java -cp 'client/*' ClientQuery.java [http://HOST:PORT ...]
import com.fasterxml.jackson.databind.JsonNode;
import dev.zaffre.client.ClientSecurity;
import dev.zaffre.client.JsonRowsDecoder;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ResultReader;
import dev.zaffre.client.ZaffreClient;

void main(String[] arguments) throws IOException {
    List<String> urls = arguments.length > 0 ? List.of(arguments) : List.of("http://127.0.0.1:8470");
    ClientSecurity security = new ClientSecurity(System.getenv("ZAFFRE_TOKEN"), null);
    QueryRequest request = QueryRequest.of("SELECT store_id, region FROM store WHERE store_id < ? ORDER BY 1", 5);
    try (ZaffreClient client = new ZaffreClient(urls.stream().map(URI::create).toList(), security);
            ResultReader<JsonNode> reader = client.readResult(request, new JsonRowsDecoder())) {
        IO.println("store_id,region");
        while (reader.hasNextPage()) {
            for (JsonNode row : reader.readPage().content()) {
                IO.println(row.get(0).asInt() + "," + row.get(1).asText());
            }
        }
    }
}
