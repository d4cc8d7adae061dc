package dev.zaffre.spool;

/** The rows and bytes that have been appended to a result, and the end of the rows that its client has fetched. */
public record ResultProgress(long rowCount, long byteCount, long fetchedRowCount) {}
