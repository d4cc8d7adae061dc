package dev.zaffre.bench.profile;

import java.util.List;
import java.util.Map;

/** Reads {@code customer_profile} from its store, without the cluster. */
public interface ProfileStore extends AutoCloseable {
    String TABLE_NAME = "customer_profile";
    String KEY_COLUMN = "customer_id";
    String VALUE_COLUMN = "lifetime_value";

    /** {@code incarnation} changes when the store may have lost updates. The values are in cents, and omit absent rows. */
    record Snapshot(String incarnation, Map<Long, Long> valuesById) {}

    /** Reads the lifetime values of up to 1,000 customers. Throws a RuntimeException if the store does not answer. */
    Snapshot readValues(List<Long> customerIds);

    @Override
    void close();
}
