package dev.zaffre.cli;

import dev.zaffre.bench.data.DayRange;
import dev.zaffre.bench.data.Shard;
import dev.zaffre.bench.data.Slice;
import dev.zaffre.cli.cluster.CpuList;
import dev.zaffre.cli.common.Arguments;
import dev.zaffre.cli.shell.FailureText;
import dev.zaffre.common.NodeAddress;
import dev.zaffre.common.Units;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code zaffre} command. It exits with 1 when a command fails and with 2 when the arguments are invalid. */
@Command(name = "zaffre", description = "The execution layer of a distributed SQL engine.")
public final class Main {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            GenerateCommand.class,
            SqlCommand.class,
            BenchCommand.class,
            ClusterCommand.class,
            TableCommand.class,
            NodeCommand.CoordinatorCommand.class,
            NodeCommand.WorkerCommand.class,
            NodeCommand.ReportCrashCommand.class,
            NodeCommand.SimulatorCommand.class,
            DemoCommand.class,
            SettingsCommand.class);

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean isHelpRequested;

    @Option(names = "--version", versionHelp = true, description = "Show the version.")
    boolean isVersionRequested;

    public static void main(String[] arguments) {
        System.exit(createCommandLine(arguments).execute(arguments));
    }

    static CommandLine createCommandLine(String... arguments) {
        CommandLine commandLine = new CommandLine(new Main());
        commandLine.getCommandSpec().version("Zaffre " + Main.class.getPackage().getImplementationVersion());
        selectSubcommands(arguments).forEach(commandLine::addSubcommand);
        return commandLine
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .registerConverter(String.class, Arguments::requireUtf8)
                .setUsageHelpWidth(110)
                .registerConverter(Duration.class, createConverter(Units::parseDuration))
                .registerConverter(NodeAddress.class, createConverter(NodeAddress::parse))
                .registerConverter(CpuList.class, createConverter(CpuList::parse))
                .registerConverter(Shard.class, createConverter(Shard::parse))
                .registerConverter(Slice.class, createConverter(Slice::parse))
                .registerConverter(DayRange.class, createConverter(DayRange::parse))
                .setParameterExceptionHandler((exception, _) -> reportUsageError(exception))
                .setExecutionExceptionHandler((exception, command, _) -> reportFailure(exception, command));
    }

    /** Inspecting every command takes longer than a short query, so one that the arguments name is added alone. */
    private static List<Class<?>> selectSubcommands(String[] arguments) {
        for (Class<?> subcommand : SUBCOMMANDS) {
            if (arguments.length > 0
                    && subcommand.getAnnotation(Command.class).name().equals(arguments[0])) {
                return List.of(subcommand);
            }
        }
        return SUBCOMMANDS;
    }

    private static <T> ITypeConverter<T> createConverter(Function<String, T> parser) {
        return text -> {
            try {
                return parser.apply(text);
            } catch (IllegalArgumentException | ZaffreException e) {
                throw new TypeConversionException(e.getMessage());
            }
        };
    }

    private static int reportUsageError(ParameterException exception) {
        CommandLine command = exception.getCommandLine();
        String commandName = command.getCommandSpec().qualifiedName();
        command.getErr().printf("error: %s (see '%s --help')%n", describeUsageError(exception), commandName);
        return ExitCode.USAGE;
    }

    private static String describeUsageError(ParameterException exception) {
        Set<String> subcommands = exception.getCommandLine().getSubcommands().keySet();
        if (!subcommands.isEmpty()) {
            return exception.getMessage() + "; expected one of " + String.join(", ", subcommands);
        }
        if (exception instanceof UnmatchedArgumentException unmatched
                && !unmatched.getSuggestions().isEmpty()) {
            return exception.getMessage() + "; did you mean " + String.join(" or ", unmatched.getSuggestions()) + "?";
        }
        return String.valueOf(exception.getMessage());
    }

    /** Prints one line for bad input or a failure of the environment, and a stack trace only for a defect. */
    private static int reportFailure(Throwable failure, CommandLine command) {
        boolean isWrapper = failure instanceof CompletionException
                || failure instanceof ExecutionException
                || failure instanceof UncheckedIOException;
        if (isWrapper && failure.getCause() != null) {
            return reportFailure(failure.getCause(), command);
        }
        if (failure instanceof IOException ioFailure) {
            command.getErr().println("error: " + FailureText.describeFailure(ioFailure));
        } else if (failure instanceof ZaffreException) {
            command.getErr().println("error: " + failure.getMessage());
        } else {
            failure.printStackTrace(command.getErr());
        }
        return ExitCode.SOFTWARE;
    }
}
