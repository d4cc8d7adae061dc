package dev.zaffre.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.zaffre.bench.check.AnswerSample;
import dev.zaffre.cli.common.Arguments;
import dev.zaffre.common.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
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

    @Override
    public Integer call() throws IOException {
        JsonNode json = Json.TEXT.readTree(reportFile.toFile()).path("unchecked_answers");
        if (json.path("answers").isEmpty()) {
            throw Arguments.createError(
                    reportFile + " has no unchecked_answers; run the benchmark with --defer-checks");
        }
        AnswerSample sample = Json.TEXT.treeToValue(json, AnswerSample.class);
        AnswerSample.Result result = sample.checkAnswers(timeLimit);
        result.wrongAnswers()
                .forEach(answer -> System.out.print(
                        "WRONG ANSWER:\n" + answer.query().toSql().indent(4)));
        System.out.printf(
                "Answers: %d of %d checked against the oracle, %d wrong%n",
                result.checkedCount(),
                sample.answers().size(),
                result.wrongAnswers().size());
        return result.wrongAnswers().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
