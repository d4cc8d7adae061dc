package dev.zaffre.common;

/**
 * One version of an immutable object or file outside the cluster.
 *
 * @param location {@code s3://BUCKET/KEY} or an absolute path, without percent escapes
 * @param version changes with the content, as an ETag does; empty to read any version of an object that is never overwritten
 */
public record StoredObject(String location, long size, String version) {}
