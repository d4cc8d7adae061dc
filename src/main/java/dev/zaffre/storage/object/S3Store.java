package dev.zaffre.storage.object;

import static dev.zaffre.storage.object.S3Requests.requireField;

import com.google.common.base.Strings;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Streams;
import com.google.common.io.Closeables;
import dev.zaffre.common.StoredObject;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** The objects of an S3 server. The version of one is its ETag. */
public final class S3Store implements ObjectStore, AutoCloseable {
    private static final int PAGE_KEY_COUNT = 1_000;

    private final S3Requests requests;
    private volatile boolean hasUnconfirmedDeletion;

    S3Store(S3Requests requests) {
        this.requests = requests;
    }

    @Override
    public List<StoredObject> listObjects(String directory, String startAfter) {
        String prefix = Locations.getKey(Locations.resolvePath(directory, ""));
        return streamKeys(
                        directory,
                        createListRequest(directory)
                                .startAfter(startAfter.isEmpty() ? null : prefix + startAfter)
                                .build())
                // A key that ends with a slash stands for an empty directory.
                .filter(object -> !object.key().endsWith("/"))
                .map(object -> new StoredObject(
                        Locations.resolvePath(directory, object.key().substring(prefix.length())),
                        object.size(),
                        parseVersion(object.eTag())))
                // Some servers list by directory, and not in the order of the keys.
                .sorted(Comparator.comparing(StoredObject::location))
                .toList();
    }

    @Override
    public boolean hasObjects(String directory) {
        // The first key may be the directory's own.
        ListObjectsV2Request request = createListRequest(directory).maxKeys(2).build();
        return streamKeys(directory, request).anyMatch(object -> !object.key().equals(request.prefix()));
    }

    /** Returns whether the name of an object directly in {@code directory} satisfies {@code isMatch}. */
    public boolean hasChildObject(String directory, Predicate<String> isMatch) {
        return streamKeys(directory, createListRequest(directory).delimiter("/").build())
                .anyMatch(object -> isMatch.test(Locations.getFileName(object.key())));
    }

    @Override
    public Optional<StoredObject> findObject(String location) {
        if (location.endsWith("/")) {
            return Optional.empty();
        }
        return requests.repeatRequest("read", location, client -> {
            try {
                HeadObjectResponse object = client.headObject(
                        request -> request.bucket(Locations.getBucket(location)).key(Locations.getKey(location)));
                return Optional.of(new StoredObject(
                        location,
                        requireField(object.contentLength(), "Content-Length"),
                        parseVersion(requireField(object.eTag(), "ETag"))));
            } catch (NoSuchKeyException _) {
                return Optional.empty();
            }
        });
    }

    @Override
    public InputStream openRange(StoredObject object, long offset, long length) {
        return new ResumingStream(object, offset, offset + length);
    }

    @Override
    public S3Upload createUpload(String location) {
        return new S3Upload(requests, location);
    }

    /** Makes the object of {@code upload} visible. */
    public StoredObject completeUpload(PendingUpload upload) {
        return S3Upload.completeUpload(requests, upload);
    }

    /** Discards the parts of all incomplete objects whose location starts with {@code prefix}, and returns their number. */
    public int abortUploads(String prefix) {
        String bucket = Locations.getBucket(prefix);
        return requests.repeatRequest("abort the uploads of", prefix, client -> {
            List<MultipartUpload> uploads = new ArrayList<>();
            for (ListMultipartUploadsResponse page : client.listMultipartUploadsPaginator(
                    request -> request.bucket(bucket).prefix(Locations.getKey(prefix)))) {
                var _ = requireField(page.isTruncated(), "IsTruncated");
                uploads.addAll(page.uploads());
            }
            for (MultipartUpload upload : uploads) {
                try {
                    client.abortMultipartUpload(
                            request -> request.bucket(bucket).key(upload.key()).uploadId(upload.uploadId()));
                } catch (S3Exception e) {
                    // Its worker may have aborted it since the listing.
                    if (e.statusCode() != 404) {
                        throw e;
                    }
                }
            }
            return uploads.size();
        });
    }

    @Override
    public void deleteObject(String location) {
        requests.repeatRequest("delete", location, client -> {
            try {
                return client.deleteObject(
                        request -> request.bucket(Locations.getBucket(location)).key(Locations.getKey(location)));
            } catch (RuntimeException e) {
                // A gateway sends 502 or 504 if it has no response of the server.
                if (!(e instanceof S3Exception error) || error.statusCode() == 502 || error.statusCode() == 504) {
                    hasUnconfirmedDeletion = true;
                }
                throw e;
            }
        });
    }

    @Override
    public boolean hasUnconfirmedDeletion() {
        return hasUnconfirmedDeletion;
    }

    @Override
    public void close() {
        requests.close();
    }

    static String parseVersion(@Nullable String entityTag) {
        return Strings.nullToEmpty(entityTag).replace("\"", "");
    }

    private static ListObjectsV2Request.Builder createListRequest(String directory) {
        return ListObjectsV2Request.builder()
                .bucket(Locations.getBucket(directory))
                .prefix(Locations.getKey(Locations.resolvePath(directory, "")))
                // XML 1.0 cannot represent every character of a key. The client decodes the response.
                .encodingType(EncodingType.URL)
                .maxKeys(PAGE_KEY_COUNT);
    }

    /** Requests each page when the stream reaches it. Any page may be empty; only {@code IsTruncated=false} ends a listing. */
    private Stream<S3Object> streamKeys(String directory, ListObjectsV2Request request) {
        Iterator<ListObjectsV2Response> pages = new AbstractIterator<>() {
            private @Nullable ListObjectsV2Request nextRequest = request;

            @Override
            protected @Nullable ListObjectsV2Response computeNext() {
                if (nextRequest == null) {
                    return endOfData();
                }
                ListObjectsV2Response page = listPage(directory, nextRequest);
                nextRequest = page.isTruncated()
                        ? request.copy(next -> next.continuationToken(page.nextContinuationToken()))
                        : null;
                return page;
            }
        };
        return Streams.stream(pages).flatMap(page -> page.contents().stream());
    }

    private ListObjectsV2Response listPage(String directory, ListObjectsV2Request request) {
        return requests.repeatRequest("list", directory, client -> {
            ListObjectsV2Response page = client.listObjectsV2(request);
            if (requireField(page.isTruncated(), "IsTruncated")
                    && requireField(page.nextContinuationToken(), "NextContinuationToken")
                            .equals(request.continuationToken())) {
                throw new IOException("the response repeats the continuation token of its request");
            }
            for (S3Object object : page.contents()) {
                var _ = requireField(object.key(), "Key");
                var _ = requireField(object.size(), "Size");
            }
            return page;
        });
    }

    /** After a broken response, requests the rest of its range. */
    private final class ResumingStream extends InputStream {
        private final StoredObject object;
        private final long end;
        private long position;
        private @Nullable ResponseInputStream<GetObjectResponse> response;

        ResumingStream(StoredObject object, long start, long end) {
            this.object = object;
            this.end = end;
            position = start;
        }

        @Override
        public int read() {
            byte[] bytes = new byte[1];
            return read(bytes, 0, 1) < 0 ? -1 : bytes[0] & 0xff;
        }

        @Override
        public int read(byte[] bytes, int offset, int length) {
            if (length == 0 || position == end) {
                return length == 0 ? 0 : -1;
            }
            return requests.repeatRequest("read", object.location(), client -> {
                try {
                    if (response == null) {
                        response = requestRange(client);
                    }
                    int count = response.read(bytes, offset, (int) Math.min(length, end - position));
                    if (count < 0) {
                        throw new EOFException("the response ended " + (end - position) + " bytes early");
                    }
                    position += count;
                    return count;
                } catch (IOException | RuntimeException e) {
                    close();
                    throw e;
                }
            });
        }

        @Override
        public void close() {
            if (response == null) {
                return;
            }
            if (position < end) {
                // Closing would read the rest of the response.
                response.abort();
            } else {
                Closeables.closeQuietly(response);
            }
            response = null;
        }

        private ResponseInputStream<GetObjectResponse> requestRange(S3Client client) throws IOException {
            String location = object.location();
            ResponseInputStream<GetObjectResponse> body;
            try {
                body = client.getObject(request -> request.bucket(Locations.getBucket(location))
                        .key(Locations.getKey(location))
                        .ifMatch(object.version().isEmpty() ? null : '"' + object.version() + '"')
                        .range("bytes=" + position + "-" + (end - 1)));
            } catch (S3Exception e) {
                if (List.of(404, 412, 416).contains(e.statusCode())) {
                    throw Locations.createChangeError(location);
                }
                throw e;
            }
            // A server or a proxy may ignore either header.
            if (!Long.valueOf(end - position).equals(body.response().contentLength())
                    || !(object.version().isEmpty()
                            || object.version()
                                    .equals(parseVersion(body.response().eTag())))) {
                body.abort();
                var _ = requireField(body.response().eTag(), "ETag");
                throw Locations.createChangeError(location);
            }
            return body;
        }
    }
}
