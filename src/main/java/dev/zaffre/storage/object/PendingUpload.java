package dev.zaffre.storage.object;

import java.util.List;

/** An object whose parts the S3 server has, but that stays invisible until any client completes it. */
public record PendingUpload(String location, String uploadId, List<String> partTags, long size) {}
