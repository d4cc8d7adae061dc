package dev.zaffre.cli.shell;

import java.io.IOException;

/** A failure to write a result, as opposed to a failure to fetch it. */
final class OutputException extends IOException {
    private final IOException failure;

    OutputException(IOException failure) {
        super(failure.getMessage(), failure);
        this.failure = failure;
    }

    IOException getFailure() {
        return failure;
    }
}
