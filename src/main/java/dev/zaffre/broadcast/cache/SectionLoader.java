package dev.zaffre.broadcast.cache;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Futures;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills the files of cached sections. Queries and the children of a relay share one download of each stripe, and the
 * chunks of a failed download are kept for the next. Its methods block.
 */
final class SectionLoader {
    private static final Logger LOGGER = LoggerFactory.getLogger(SectionLoader.class);

    private final Path directory;
    private final SectionDownloader downloader;
    private final PayloadCache payloads;

    SectionLoader(Path directory, SectionDownloader downloader, PayloadCache payloads) {
        this.directory = directory;
        this.downloader = downloader;
        this.payloads = payloads;
    }

    /** Returns the complete and verified file. */
    SectionFile fetchFile(CachedSection section, SectionOrigin origin) throws IOException {
        SectionFile existingFile = section.getFile();
        if (existingFile != null && existingFile.isComplete() && !existingFile.verifyContent()) {
            LOGGER.warn("The cache file of the {} is damaged; fetching it again", section.id);
            section.discardFile();
        }
        SectionFile file = section.openFile(directory);
        Futures.whenAllEnd(IntStream.range(0, Chunks.STRIPE_COUNT)
                        .mapToObj(stripeIndex -> fillStripe(section, origin, file, stripeIndex))
                        .toList())
                .join();
        if (file.getContentHash() != section.id.contentHash()) {
            section.discardFile();
            throw new ZaffreException(ErrorCode.WORKER_LOST, "The " + section.id + " arrived damaged");
        }
        return file;
    }

    /** Returns the file once it has a chunk, or has been closed. */
    SectionFile fetchChunk(CachedSection section, SectionOrigin origin, int chunkIndex) {
        try {
            SectionFile file = section.openFile(directory);
            int stripeIndex = chunkIndex % Chunks.STRIPE_COUNT;
            section.relayedStripes.add(stripeIndex);
            CompletableFuture<?> download = fillStripe(section, origin, file, stripeIndex);
            if (!file.awaitChunk(chunkIndex, download) && download.isCompletedExceptionally()) {
                throw ZaffreException.from(download.exceptionNow());
            }
            return file;
        } catch (IOException | InterruptedException e) {
            throw ZaffreException.from(e);
        }
    }

    private CompletableFuture<?> fillStripe(
            CachedSection section, SectionOrigin origin, SectionFile file, int stripeIndex) {
        return file.fillStripe(stripeIndex, () -> {
            try {
                downloader.downloadStripe(section, origin, stripeIndex, file, payloads);
            } catch (InterruptedException e) {
                throw new CompletionException(e);
            }
        });
    }
}
