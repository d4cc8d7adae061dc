package dev.zaffre.cli.shell;

import dev.zaffre.client.PageDecoder;
import dev.zaffre.client.ResultColumn;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/** Prints one result page by page, so that its size is not limited by memory. Pages are decoded in parallel. */
interface ResultPrinter<T> {
    PageDecoder<T> getDecoder();

    /** {@code offset} is the number of rows before the page. Every result has a first page. */
    void printPage(List<ResultColumn> columns, T page, long offset, OutputStream output) throws IOException;

    /** Writes what the printer has buffered of a complete result. */
    default void finishResult() throws IOException {}

    /** Returns the text that ends a complete result. */
    String formatFooter(long rowCount);
}
