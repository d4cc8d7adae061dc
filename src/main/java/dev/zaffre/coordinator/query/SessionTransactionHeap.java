package dev.zaffre.coordinator.query;

import dev.zaffre.table.transaction.TransactionHeap;

/** Charges a transaction to {@code queries}, and to {@code transactions}, whose smaller capacity leaves heap for running statements. */
record SessionTransactionHeap(ClientHeap transactions, ClientHeap queries) implements TransactionHeap {
    @Override
    public void setByteCount(long byteCount) {
        long previousByteCount = transactions.getByteCount();
        transactions.setByteCount(byteCount);
        try {
            queries.setByteCount(byteCount);
        } catch (RuntimeException e) {
            transactions.setByteCount(previousByteCount);
            throw e;
        }
    }

    @Override
    public void close() {
        transactions.close();
        queries.close();
    }
}
