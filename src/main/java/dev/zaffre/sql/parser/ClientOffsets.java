package dev.zaffre.sql.parser;

import java.time.ZoneOffset;
import java.util.Map;

/**
 * How a client relates times without a zone to instants.
 *
 * @param usesLocalZone whether it reads and binds such times in its own zone, as pgjdbc does
 * @param offsetsByIndex the offset of each parameter that is bound as a local time, but also stands beside the clock
 */
public record ClientOffsets(boolean usesLocalZone, Map<Integer, ZoneOffset> offsetsByIndex) {
    public static final ClientOffsets NONE = new ClientOffsets(false, Map.of());
}
