package dev.zaffre.storage.object;

import com.google.common.base.Stopwatch;
import com.google.common.base.Strings;
import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import dev.zaffre.common.Configuration;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/**
 * Owns the S3 client, and repeats its requests. The SDK's retries are off, because they cannot resume a response, and its default
 * chains are not used, because they contact the instance metadata service. Thread-safe.
 */
final class S3Requests implements AutoCloseable {
    private static final int MAX_CONNECTION_COUNT = 512;
    private static final Duration FIRST_BACKOFF = Duration.ofMillis(25);
    private static final Duration MAX_BACKOFF = Duration.ofSeconds(2);
    private static final Duration MIN_SOCKET_TIMEOUT = Duration.ofSeconds(2);

    /** One attempt of a request. */
    interface Attempt<T> {
        T sendRequest(S3Client client) throws IOException;
    }

    private final S3Client client;
    private final Duration retryTimeout;

    S3Requests(Configuration configuration) {
        retryTimeout = configuration.get(ObjectSettings.RETRY_TIMEOUT);
        Duration socketTimeout = Comparators.max(retryTimeout.dividedBy(2), MIN_SOCKET_TIMEOUT);
        S3ClientBuilder builder = S3Client.builder()
                .credentialsProvider(createCredentialsProvider(configuration))
                .region(Region.of(configuration.get(ObjectSettings.REGION)))
                .defaultsMode(DefaultsMode.STANDARD)
                .overrideConfiguration(options -> options.retryStrategy(AwsRetryStrategy.doNotRetry())
                        .defaultProfileFile(ProfileFile.aggregator().build()))
                // Other servers than Amazon's lack the newer checksums.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .httpClientBuilder(Apache5HttpClient.builder()
                        .maxConnections(MAX_CONNECTION_COUNT)
                        .connectionTimeout(socketTimeout)
                        .socketTimeout(socketTimeout));
        String endpoint = configuration.get(ObjectSettings.ENDPOINT);
        if (!endpoint.isEmpty()) {
            if (!endpoint.matches("https?://[\\w.:\\[\\]-]+(/[\\w./-]*)?")) {
                throw new ZaffreException(
                        ErrorCode.INVALID_CONFIGURATION,
                        "Invalid s3.endpoint: expected http://HOST:PORT or https://HOST:PORT, without credentials");
            }
            builder.endpointOverride(URI.create(endpoint)).forcePathStyle(true);
        }
        client = builder.build();
    }

    /** Returns the result of the first successful {@code attempt}. In an error message, {@code action} precedes {@code location}. */
    <T> T repeatRequest(String action, String location, Attempt<T> attempt) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        for (Duration backoff = FIRST_BACKOFF; ; backoff = Comparators.min(backoff.multipliedBy(2), MAX_BACKOFF)) {
            String reason;
            try {
                return attempt.sendRequest(client);
            } catch (AwsServiceException e) {
                // The server's message, and so the exception, may quote the access key.
                reason = describeResponse(e);
                if (!isTransient(e)) {
                    throw new ZaffreException(
                            ErrorCode.INVALID_REQUEST, "Cannot " + action + " " + location + ": " + reason);
                }
            } catch (SdkException | IOException | UncheckedIOException e) {
                reason = String.valueOf(Throwables.getRootCause(e).getMessage());
            }
            if (stopwatch.elapsed().compareTo(retryTimeout) >= 0
                    || Thread.currentThread().isInterrupted()) {
                throw new ZaffreException(
                        ErrorCode.DATA_UNAVAILABLE,
                        "Cannot %s %s within the s3.retry_timeout of %d ms: %s"
                                .formatted(action, location, retryTimeout.toMillis(), reason));
            }
            LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(backoff.toNanos() / 2, backoff.toNanos()));
        }
    }

    /**
     * Returns {@code value}, which every successful response has as {@code fieldName}. The SDK parses an empty body with status 200
     * as a result without fields, so its absence fails the attempt.
     */
    static <T> T requireField(@Nullable T value, String fieldName) throws IOException {
        if (value == null || value.equals("")) {
            throw new IOException("the response has no " + fieldName);
        }
        return value;
    }

    @Override
    public void close() {
        client.close();
    }

    /** A server may send status 200 before it knows the outcome, and the error in the body. */
    private static boolean isTransient(AwsServiceException error) {
        int status = error.statusCode();
        return (status >= 500 && status != 501)
                || status == 200
                || status == 408
                || status == 429
                || error.isThrottlingException()
                || List.of("RequestTimeout", "BadDigest", "InternalError", "OperationAborted")
                        .contains(getErrorCode(error));
    }

    private static String describeResponse(AwsServiceException error) {
        String hint = switch (error.statusCode()) {
            case 301, 307 -> "; check s3.region";
            case 401, 403 -> "; check the nodes' credentials and their permissions";
            default -> "";
        };
        return ("the server responded with HTTP " + error.statusCode() + " " + getErrorCode(error)).strip() + hint;
    }

    private static String getErrorCode(AwsServiceException error) {
        return error.awsErrorDetails() == null
                ? ""
                : Strings.nullToEmpty(error.awsErrorDetails().errorCode());
    }

    private static AwsCredentialsProvider createCredentialsProvider(Configuration configuration) {
        return switch (configuration.get(ObjectSettings.CREDENTIALS)) {
            case ANONYMOUS -> AnonymousCredentialsProvider.create();
            case INSTANCE_METADATA -> InstanceProfileCredentialsProvider.create();
            case STATIC -> {
                var _ = readStaticCredentials(configuration);
                yield () -> readStaticCredentials(configuration);
            }
        };
    }

    private static AwsCredentials readStaticCredentials(Configuration configuration) {
        Map<String, String> properties = ObjectSettings.readProperties(configuration, ObjectSettings.CREDENTIALS_FILE);
        boolean hasFile = configuration.get(ObjectSettings.CREDENTIALS_FILE).isPresent();
        UnaryOperator<String> readValue =
                key -> Strings.nullToEmpty(hasFile ? properties.get(key) : System.getenv(key.toUpperCase(Locale.ROOT)));
        String keyId = readValue.apply("aws_access_key_id");
        String secret = readValue.apply("aws_secret_access_key");
        String token = readValue.apply("aws_session_token");
        if (keyId.isBlank() || secret.isBlank()) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION,
                    hasFile
                            ? "s3.credentials_file lacks aws_access_key_id or aws_secret_access_key"
                            : "S3 needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment of every node,"
                                    + " or the setting s3.credentials_file or s3.credentials");
        }
        return token.isBlank()
                ? AwsBasicCredentials.create(keyId, secret)
                : AwsSessionCredentials.create(keyId, secret, token);
    }
}
