package dev.zaffre.storage.parquet;

/** Reads the non-NULL values of one page, each as the one or two words of its vector layout. */
interface WordReader {
    /** Stores the next {@code count} values at the start of {@code words}. */
    void read(long[] words, int count);

    void skip(int count);
}
