package dev.zaffre.cli.shell;

import com.fasterxml.jackson.databind.JsonNode;
import dev.zaffre.client.FetchRequest;
import dev.zaffre.client.JsonRowsDecoder;
import dev.zaffre.client.Page;
import dev.zaffre.client.Query;
import dev.zaffre.client.QueryRequest;
import dev.zaffre.client.ZaffreClient;
import dev.zaffre.common.ZaffreException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Runs SQL statements and prints their results. */
public final class Shell {
    private static final Pattern EXIT_COMMAND = Pattern.compile("(?i)\\s*(exit|quit|\\\\q)\\s*;?\\s*");

    private final ZaffreClient client;
    private final OutputFormat format;
    private final long pageSize;
    private final Writer output;
    private final PrintWriter errorOutput;
    private volatile @Nullable Query runningQuery;

    public Shell(ZaffreClient client, OutputFormat format, long pageSize, Writer output, PrintWriter errorOutput) {
        this.client = client;
        this.format = format;
        this.pageSize = pageSize;
        this.output = output;
        this.errorOutput = errorOutput;
    }

    /** Runs each statement of {@code input}, also after a failed one, and returns whether all succeeded. */
    public boolean runStatements(BufferedReader input, boolean showsPrompt) throws IOException {
        StatementSplitter splitter = new StatementSplitter();
        boolean isSuccessful = true;
        while (true) {
            if (showsPrompt) {
                output.append(splitter.hasPartialStatement() ? "     -> " : "zaffre> ")
                        .flush();
            }
            String line = input.readLine();
            if (line == null
                    || (!splitter.hasPartialStatement()
                            && EXIT_COMMAND.matcher(line).matches())) {
                return runAll(splitter.takeStatement().stream().toList()) && isSuccessful;
            }
            isSuccessful &= runAll(splitter.addLine(line));
        }
    }

    public void runStatement(String sql) throws IOException {
        try (Query query = client.submit(QueryRequest.of(sql))) {
            runningQuery = query;
            ResultPrinter printer = format.createPrinter(query.getColumns(), output);
            long offset = 0;
            Page<JsonNode> page;
            do {
                page = query.fetchPage(FetchRequest.of(offset, pageSize), new JsonRowsDecoder());
                printer.printPage(page.content(), offset);
                output.flush();
                offset += page.rowCount();
            } while (!page.isEndOfResults());
            printer.printFooter(offset);
            output.flush();
        } finally {
            runningQuery = null;
        }
    }

    /** Cancels the query that another thread is running, if there is one. */
    public void cancelRunningQuery() {
        Query query = runningQuery;
        try {
            if (query != null) {
                query.close();
            }
        } catch (IOException e) {
            errorOutput.println("error: cannot cancel the running query: " + e.getMessage());
        }
    }

    private boolean runAll(List<String> statements) throws IOException {
        boolean isSuccessful = true;
        for (String statement : statements) {
            try {
                runStatement(statement);
            } catch (ZaffreException e) {
                errorOutput.println("error: " + e.getCode() + ": " + e.getMessage());
                isSuccessful = false;
            }
        }
        return isSuccessful;
    }
}
