package dev.zaffre.table.load;

import com.google.common.base.Splitter;
import dev.zaffre.columnar.Column;
import dev.zaffre.common.Futures;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.memory.Buffer;
import dev.zaffre.plan.ExternalSlice;
import dev.zaffre.storage.conversion.ExternalStore;
import dev.zaffre.storage.conversion.SplitStream;
import dev.zaffre.storage.external.ExternalFiles;
import dev.zaffre.storage.file.FileIndex;
import dev.zaffre.transport.Priority;
import dev.zaffre.transport.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.List;

/** Reads external files, and those that a {@link SourceHost} serves, whose location is {@code node://HOST:PORT/SOURCE_ID/FILE_INDEX}. */
public record NodeStore(Transport transport, ExternalFiles externalFiles) implements ExternalStore {
    private static final String PREFIX = "node://";
    private static final int RANGE_SIZE = 1 << 20;

    /** The source may be on a slow network file system. */
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private record HostedFile(NodeAddress host, SourceHost.FileKey key) {}

    static String formatLocation(NodeAddress host, SourceHost.FileKey key) {
        return PREFIX + host + "/" + key.sourceId().value() + "/" + key.fileIndex();
    }

    @Override
    public SplitStream openSlice(ExternalSlice slice, List<Column> columns) {
        return slice.file() == null
                ? ExternalStore.super.openSlice(slice, columns)
                : externalFiles.openSlice(slice, columns);
    }

    @Override
    public FileIndex readIndex(ExternalSlice slice) {
        HostedFile file = parseLocation(slice.location());
        SourceHost.IndexRequest request =
                new SourceHost.IndexRequest(file.key(), slice.firstSplitIndex(), slice.splitCount());
        return Futures.getResult(transport.connect(file.host()).call(SourceHost.READ_INDEX, request, TIMEOUT));
    }

    @Override
    public void readRange(String location, long offset, Buffer target) {
        HostedFile file = parseLocation(location);
        for (long start = 0; start < target.size(); start += RANGE_SIZE) {
            int length = (int) Math.min(RANGE_SIZE, target.size() - start);
            SourceHost.RangeRequest request = new SourceHost.RangeRequest(file.key(), offset + start, length);
            ByteBuf bytes = Futures.getResult(transport
                            .connect(file.host())
                            .call(SourceHost.READ_RANGE, request, Unpooled.EMPTY_BUFFER, Priority.BULK, TIMEOUT))
                    .payload();
            try {
                bytes.readBytes(target.slice(start, length).asByteBuffer());
            } finally {
                bytes.release();
            }
        }
    }

    private static HostedFile parseLocation(String location) {
        List<String> parts = Splitter.on('/').splitToList(location.substring(PREFIX.length()));
        SourceHost.SourceId sourceId = new SourceHost.SourceId(Long.parseLong(parts.get(1)));
        return new HostedFile(
                NodeAddress.parse(parts.get(0)), new SourceHost.FileKey(sourceId, Integer.parseInt(parts.get(2))));
    }
}
