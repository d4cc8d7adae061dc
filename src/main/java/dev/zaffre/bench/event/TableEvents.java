package dev.zaffre.bench.event;

import dev.zaffre.bench.change.TableClient;
import dev.zaffre.bench.history.ChangeRequest;
import dev.zaffre.bench.history.ChangeRequest.Operation;
import java.io.IOException;

/** Changes the retail tables. Closing restores their generated rows, which the oracle of a later run expects. */
public record TableEvents(TableClient client, EventFiles files) implements AutoCloseable {
    public void replaceProducts(int version) throws IOException {
        client.sendChange(new ChangeRequest(Operation.REPLACE, "product"), files.getProductDirectory(version));
    }

    public void appendSales(int ordinal) throws IOException {
        client.sendChange(new ChangeRequest(Operation.APPEND, "sales"), files.getSalesDirectory(ordinal));
    }

    @Override
    public void close() throws IOException {
        if (files.schedule().hasEvent(EventKind.APPEND)) {
            String isAppended = "sale_id > " + files.dataset().saleCount();
            client.sendChange(new ChangeRequest(Operation.DELETE, "sales", isAppended, null), files.directory());
        }
        if (files.schedule().hasEvent(EventKind.REPLACEMENT)) {
            replaceProducts(0);
        }
    }
}
