package dev.zaffre.storage.object;

import static dev.zaffre.storage.object.S3Requests.requireField;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import dev.zaffre.common.StoredObject;
import dev.zaffre.common.ZaffreException;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.NoSuchUploadException;

/** Uploads a small object in one request, and a larger one in parts, of which it keeps one on the heap. */
public final class S3Upload extends ObjectUpload {
    private static final Logger LOGGER = LoggerFactory.getLogger(S3Upload.class);
    private static final int FIRST_PART_SIZE = 8 << 20;

    /** The parts grow after this many, so that the 10,000 parts of an object hold 880 GB. */
    private static final int EQUAL_PART_COUNT = 500;

    private final S3Requests requests;
    private final String location;
    private final String bucket;
    private final String key;
    private final List<String> partTags = new ArrayList<>();
    private byte[] buffer = new byte[0];
    private int bufferedSize;
    private long size;
    private @Nullable String uploadId;

    S3Upload(S3Requests requests, String location) {
        this.requests = requests;
        this.location = location;
        bucket = Locations.getBucket(location);
        key = Locations.getKey(location);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        for (int position = offset; position < offset + length; ) {
            if (bufferedSize == getPartSize()) {
                uploadPart();
            }
            int count = Math.min(offset + length - position, getPartSize() - bufferedSize);
            if (buffer.length < bufferedSize + count) {
                buffer = Arrays.copyOf(buffer, Math.min(getPartSize(), 2 * (bufferedSize + count)));
            }
            System.arraycopy(bytes, position, buffer, bufferedSize, count);
            bufferedSize += count;
            position += count;
        }
        size += length;
    }

    @Override
    public StoredObject commit() {
        if (uploadId != null) {
            PendingUpload pending = prepare();
            // A failure leaves the parts to close().
            uploadId = pending.uploadId();
            StoredObject object = completeUpload(requests, pending);
            uploadId = null;
            return object;
        }
        String digest = computeDigest();
        String entityTag = requests.repeatRequest(
                "write",
                location,
                client -> requireField(
                        client.putObject(
                                        request ->
                                                request.bucket(bucket).key(key).contentMD5(digest),
                                        createBody())
                                .eTag(),
                        "ETag"));
        return new StoredObject(location, size, S3Store.parseVersion(entityTag));
    }

    /** Ends the upload instead of {@link #commit}, and leaves the decision to {@link S3Store#completeUpload}. */
    public PendingUpload prepare() {
        uploadPart();
        PendingUpload pending = new PendingUpload(location, requireNonNull(uploadId), List.copyOf(partTags), size);
        uploadId = null;
        return pending;
    }

    @Override
    public void close() {
        if (uploadId != null) {
            try {
                requests.repeatRequest(
                        "abort the upload of",
                        location,
                        client -> client.abortMultipartUpload(
                                request -> request.bucket(bucket).key(key).uploadId(uploadId)));
            } catch (ZaffreException e) {
                LOGGER.warn("{}; its parts stay until a lifecycle rule of the bucket removes them", e.getMessage());
            }
            uploadId = null;
        }
    }

    static StoredObject completeUpload(S3Requests requests, PendingUpload pending) {
        String bucket = Locations.getBucket(pending.location());
        String key = Locations.getKey(pending.location());
        List<CompletedPart> parts = IntStream.range(0, pending.partTags().size())
                .mapToObj(index -> CompletedPart.builder()
                        .partNumber(index + 1)
                        .eTag(pending.partTags().get(index))
                        .build())
                .toList();
        String entityTag = requests.repeatRequest("write", pending.location(), client -> {
            try {
                return requireField(
                        client.completeMultipartUpload(request -> request.bucket(bucket)
                                        .key(key)
                                        .uploadId(pending.uploadId())
                                        .multipartUpload(upload -> upload.parts(parts)))
                                .eTag(),
                        "ETag");
            } catch (NoSuchUploadException e) {
                // An earlier attempt may have lost only its response.
                var object = client.headObject(request -> request.bucket(bucket).key(key));
                if (requireField(object.contentLength(), "Content-Length") != pending.size()) {
                    throw e;
                }
                return requireField(object.eTag(), "ETag");
            }
        });
        return new StoredObject(pending.location(), pending.size(), S3Store.parseVersion(entityTag));
    }

    private void uploadPart() {
        if (uploadId == null) {
            uploadId = requests.repeatRequest(
                    "write",
                    location,
                    client -> requireField(
                            client.createMultipartUpload(
                                            request -> request.bucket(bucket).key(key))
                                    .uploadId(),
                            "UploadId"));
        }
        int partNumber = partTags.size() + 1;
        String digest = computeDigest();
        String entityTag = requests.repeatRequest(
                "write",
                location,
                client -> requireField(
                        client.uploadPart(
                                        request -> request.bucket(bucket)
                                                .key(key)
                                                .uploadId(uploadId)
                                                .partNumber(partNumber)
                                                .contentMD5(digest),
                                        createBody())
                                .eTag(),
                        "ETag"));
        partTags.add(entityTag);
        bufferedSize = 0;
    }

    private int getPartSize() {
        return FIRST_PART_SIZE * (1 + partTags.size() / EQUAL_PART_COUNT);
    }

    private RequestBody createBody() {
        return RequestBody.fromContentProvider(
                () -> new ByteArrayInputStream(buffer, 0, bufferedSize), bufferedSize, "application/octet-stream");
    }

    /** MD5 is the one checksum of an upload that every server verifies. */
    @SuppressWarnings("deprecation")
    private String computeDigest() {
        return Base64.getEncoder()
                .encodeToString(Hashing.md5().hashBytes(buffer, 0, bufferedSize).asBytes());
    }
}
