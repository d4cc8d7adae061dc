package dev.zaffre.sql.parser;

import java.time.ZoneOffset;
import java.util.Map;
import java.util.Set;

/**
 * How a client relates times without a zone to instants.
 *
 * @param zoneId the zone in which it reads and binds such times; only that of pgjdbc can differ from UTC
 * @param offsetsByIndex the offset of each parameter that is bound as a local time, but also stands beside the clock
 * @param clientTimeIndexes the other {@code timestamp} parameters whose values are in that zone
 * @param hasDescribedColumns whether it was told the types of the columns before it bound the values
 */
public record ClientOffsets(
        String zoneId,
        Map<Integer, ZoneOffset> offsetsByIndex,
        Set<Integer> clientTimeIndexes,
        boolean hasDescribedColumns) {
    public static final ClientOffsets NONE = new ClientOffsets(ZoneOffset.UTC.getId(), Map.of(), Set.of(), false);

    public boolean usesLocalZone() {
        return !zoneId.equals(ZoneOffset.UTC.getId());
    }
}
