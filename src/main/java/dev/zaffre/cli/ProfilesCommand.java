package dev.zaffre.cli;

import dev.zaffre.bench.data.Dataset;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.profile.RedisProfiles;
import dev.zaffre.cli.common.Arguments;
import dev.zaffre.lookup.redis.RedisConfiguration;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
        name = "profiles",
        description = "Load customer_profile into Redis, or change it there while another benchmark runs.")
final class ProfilesCommand implements Callable<Integer> {
    @Option(
            names = "--redis-file",
            required = true,
            paramLabel = "FILE",
            description = "A lookup.redis_file whose user may write.")
    Path redisFile;

    @Option(
            names = "--data",
            required = true,
            paramLabel = "DIR",
            description = "The output of 'generate', or any one shard of it.")
    Path dataDirectory;

    @Option(names = "--load", description = "First write every profile.")
    boolean loadsProfiles;

    @Option(names = "--update-rate", paramLabel = "N", description = "The profiles that change per second.")
    int updateRate;

    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            defaultValue = "1h",
            description = "For how long they change.")
    Duration duration;

    @Option(names = "--seed", paramLabel = "N", description = "Seed of the changed keys.")
    long seed = 1;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Arguments.requireRange("--update-rate", updateRate, 0, 1_000_000);
        if (!loadsProfiles && updateRate == 0) {
            throw Arguments.createError("Specify --load, --update-rate or both");
        }
        Dataset dataset = Dataset.create(DatasetSpec.read(dataDirectory));
        try (RedisProfiles profiles = new RedisProfiles(RedisConfiguration.read(redisFile), dataset)) {
            if (loadsProfiles) {
                profiles.loadProfiles();
                System.out.printf("Loaded %,d profiles%n", dataset.spec().customerCount());
            }
            if (updateRate == 0) {
                return ExitCode.OK;
            }
            profiles.startUpdates(updateRate, seed);
            Thread.sleep(duration);
            System.out.printf("Changed %,d profiles%n", profiles.getUpdateCount());
            return profiles.getUpdateCount() > 0 ? ExitCode.OK : ExitCode.SOFTWARE;
        }
    }
}
