package dev.zaffre.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.zaffre.bench.check.AnswerSample;
import dev.zaffre.bench.check.ChangeLog;
import dev.zaffre.cli.common.Arguments;
import dev.zaffre.common.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "check-report",
        description = "Check the answers of a run with --defer-checks, the slowest queries first. Needs no cluster.",
        showDefaultValues = true)
final class CheckReportCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "The run's --json report.")
    Path reportFile;

    @Option(
            names = "--time-limit",
            paramLabel = "DURATION",
            defaultValue = "1h",
            description = "No check starts after this long.")
    Duration timeLimit;

    @Option(
            names = "--changes",
            paramLabel = "FILE",
            description = "After 'live --remote-changes': the --json report of the client that made the changes.")
    @Nullable
    Path changesFile;

    @Option(
            names = "--clock-skew",
            paramLabel = "DURATION",
            defaultValue = "100ms",
            description = "With --changes: the largest difference between the clocks of the two clients.")
    Duration clockSkew;

    @Override
    public Integer call() throws IOException {
        JsonNode report = Json.TEXT.readTree(reportFile.toFile());
        if (report.path("unchecked_answers").path("answers").isEmpty()) {
            throw Arguments.createError(
                    reportFile + " has no unchecked_answers; run the benchmark with --defer-checks");
        }
        AnswerSample sample = Json.TEXT.treeToValue(report.path("unchecked_answers"), AnswerSample.class);
        if (changesFile != null) {
            sample = new AnswerSample(
                    sample.dataset(),
                    sample.answers(),
                    readChangeLog(changesFile).widenIntervals(clockSkew));
        } else if (report.has("live") && sample.changeLog() == null) {
            throw Arguments.createError(reportFile + " is from a run with --remote-changes, so it requires --changes");
        }
        AnswerSample.Result result = sample.checkAnswers(timeLimit);
        result.wrongAnswers()
                .forEach(answer -> System.out.print(
                        "WRONG ANSWER:\n" + answer.query().toSql().indent(4)));
        System.out.println("Checked: " + result.checkedCounts());
        System.out.printf(
                "Answers: %d of %d checked against the oracle, %d wrong%n",
                result.getCheckedCount(),
                sample.answers().size(),
                result.wrongAnswers().size());
        return result.wrongAnswers().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private static ChangeLog readChangeLog(Path file) throws IOException {
        JsonNode log =
                Json.TEXT.readTree(file.toFile()).path("unchecked_answers").path("change_log");
        if (!log.isObject()) {
            throw Arguments.createError(
                    file + " has no change_log; --changes needs the report of a live run without --remote-changes");
        }
        return Json.TEXT.treeToValue(log, ChangeLog.class);
    }
}
