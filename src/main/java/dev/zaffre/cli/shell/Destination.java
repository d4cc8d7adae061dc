package dev.zaffre.cli.shell;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;

/** Where results go, and in which format. Each write to {@code stream} is whole UTF-8 text, and is not buffered. */
public record Destination(OutputStream stream, OutputFormat format, boolean isFile) implements AutoCloseable {
    /** Writes to the file descriptor, because System.out would hide a closed pipe and the query would run on. */
    public static Destination openStandardOutput(OutputFormat format) {
        OutputStream stream = new FileOutputStream(FileDescriptor.out);
        return new Destination(
                StandardStream.OUTPUT.isTerminal() ? new EscapingStream(stream) : stream, format, /* isFile= */ false);
    }

    /** An existing file keeps its content until {@link #commitOutput}, and a new one is absent until its first result is complete. */
    public static Destination openFile(Path file, OutputFormat format) throws IOException {
        return new Destination(OutputFile.openStream(file), format, /* isFile= */ true);
    }

    public void commitOutput() throws IOException {
        if (stream instanceof OutputFile file) {
            file.replaceFile();
        }
    }

    /** Creates a new file, because it has no earlier content that a later failure should keep. */
    void finishResult() throws IOException {
        if (stream instanceof OutputFile file && file.isNew()) {
            file.replaceFile();
        }
    }

    @Override
    public void close() throws IOException {
        if (isFile) {
            stream.close();
        }
    }

    private static final class EscapingStream extends FilterOutputStream {
        EscapingStream(OutputStream terminal) {
            super(terminal);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            out.write(TerminalText.escapeLines(new String(bytes, offset, length, UTF_8))
                    .getBytes(UTF_8));
        }
    }
}
