package dev.zaffre.table.transaction;

/** The account for the heap that the staged operations of a {@link WriteTransaction} retain. */
public interface TransactionHeap extends AutoCloseable {
    /** For a transaction of one statement, which stages nothing. */
    TransactionHeap NONE = _ -> {};

    /** Throws, and changes nothing, if a growth to {@code byteCount} exceeds a limit. */
    void setByteCount(long byteCount);

    @Override
    default void close() {}
}
