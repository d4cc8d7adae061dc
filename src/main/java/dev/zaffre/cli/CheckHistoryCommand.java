package dev.zaffre.cli;

import dev.zaffre.bench.audit.AuditFormatter;
import dev.zaffre.bench.audit.AuditReport;
import dev.zaffre.bench.history.History;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "check-history", description = "Check a history that 'bench faults' recorded.")
final class CheckHistoryCommand implements Callable<Integer> {
    @Parameters(
            arity = "1..*",
            paramLabel = "FILE",
            description = "The history, and any files of faults that were injected from outside.")
    List<Path> files;

    @Option(names = "--json", paramLabel = "FILE", description = "Also write the report as JSON.")
    @Nullable
    Path jsonFile;

    @Override
    public Integer call() throws IOException {
        return checkHistory(files, jsonFile);
    }

    /** Prints the report and returns the exit code. */
    static int checkHistory(List<Path> files, @Nullable Path jsonFile) throws IOException {
        AuditReport report = AuditReport.create(History.read(files));
        System.out.print(AuditFormatter.formatReport(report));
        BenchTarget.writeJson(jsonFile, report);
        return report.violations().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
