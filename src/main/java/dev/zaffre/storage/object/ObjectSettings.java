package dev.zaffre.storage.object;

import com.google.common.collect.Maps;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Setting;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.file.IoErrors;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;

/** Settings of the object store and of the Iceberg catalog. */
public final class ObjectSettings {
    /** The values of {@link #CREDENTIALS}. */
    public enum CredentialsMode {
        STATIC,
        ANONYMOUS,
        INSTANCE_METADATA
    }

    public static final Setting<String> ENDPOINT = Setting.ofString(
            "s3.endpoint",
            "The URL of an S3-compatible server, which is addressed in path style. Default: Amazon S3.",
            "");

    public static final Setting<String> REGION =
            Setting.ofString("s3.region", "The region of the buckets.", "us-east-1");

    public static final Setting<CredentialsMode> CREDENTIALS = Setting.ofEnum(
            "s3.credentials",
            "static, anonymous or instance_metadata. Static ones come from s3.credentials_file, or else from"
                    + " AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN.",
            CredentialsMode.STATIC);

    public static final Setting<Optional<Path>> CREDENTIALS_FILE = Setting.ofFile(
            "s3.credentials_file",
            "A file with the lines aws_access_key_id=, aws_secret_access_key= and optionally aws_session_token=."
                    + " It is read for each request, so keys can be rotated.");

    public static final Setting<Duration> RETRY_TIMEOUT = Setting.ofDuration(
            "s3.retry_timeout", "How long a node repeats a request that is throttled or gets no response.", "30s");

    public static final Setting<String> CATALOG_URL =
            Setting.ofString("iceberg.catalog_url", "The URL of the Iceberg REST catalog.", "");

    public static final Setting<Optional<Path>> CATALOG_PROPERTIES_FILE = Setting.ofFile(
            "iceberg.catalog_properties_file",
            "A file with further properties of the Iceberg REST client, such as warehouse=, token= or credential=.");

    public static final Setting<Boolean> GUESS_VERSION = Setting.ofBoolean(
            "iceberg.guess_version",
            "Whether the highest-numbered metadata file in the directory of a catalog's table counts as current,"
                    + " although its writer may not have committed it.",
            false);

    public static final List<Setting<?>> ALL = List.of(
            ENDPOINT,
            REGION,
            CREDENTIALS,
            CREDENTIALS_FILE,
            RETRY_TIMEOUT,
            CATALOG_URL,
            CATALOG_PROPERTIES_FILE,
            GUESS_VERSION);

    private ObjectSettings() {}

    /** Reads the {@code KEY=VALUE} lines of the file that {@code setting} names; none without one. */
    public static Map<String, String> readProperties(Configuration configuration, Setting<Optional<Path>> setting) {
        Path file = configuration.get(setting).orElse(null);
        if (file == null) {
            return Map.of();
        }
        try (Reader reader = Files.newBufferedReader(file)) {
            Properties properties = new Properties();
            properties.load(reader);
            return Maps.transformValues(Maps.fromProperties(properties), String::strip);
        } catch (IOException e) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION,
                    "Cannot read " + setting.key() + " " + file + ": " + IoErrors.describeError(e),
                    e);
        }
    }
}
