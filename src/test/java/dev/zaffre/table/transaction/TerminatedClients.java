package dev.zaffre.table.transaction;

import dev.zaffre.storage.file.BlockingHandlers;
import dev.zaffre.table.catalog.ClientProbe;
import dev.zaffre.transport.Empty;
import dev.zaffre.transport.Transport;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;

/** Simulates a client that ends while its table command is about to commit. */
public final class TerminatedClients {
    public interface Command {
        void run() throws IOException;
    }

    private TerminatedClients() {}

    /** Runs {@code command} during the first probe, closes the connection at the second, and returns their counter. */
    public static AtomicInteger terminateAfterFirstProbe(Transport client, Command command) {
        AtomicInteger probeCount = new AtomicInteger();
        new BlockingHandlers(client, Thread::startVirtualThread).register(ClientProbe.PROBE_CLIENT, (connection, _) -> {
            if (probeCount.incrementAndGet() == 1) {
                command.run();
            } else {
                connection.close("the client has ended");
            }
            return Empty.INSTANCE;
        });
        return probeCount;
    }
}
