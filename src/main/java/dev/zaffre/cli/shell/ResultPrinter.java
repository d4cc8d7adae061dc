package dev.zaffre.cli.shell;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;

/** Prints one result page by page, so that its size is not limited by memory. */
interface ResultPrinter {
    /** Prints an array of rows; {@code offset} is the number of rows before it. Every result has a first page. */
    void printPage(JsonNode rows, long offset) throws IOException;

    /** Ends a complete result. */
    void printFooter(long rowCount) throws IOException;
}
