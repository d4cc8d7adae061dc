package dev.zaffre.storage.scan;

import dev.zaffre.execution.ColumnMapper;
import dev.zaffre.execution.OperatorContext;
import java.util.function.Function;

/**
 * A column of a scan that is computed and then cached as a stored one is. A scan's derived columns follow its stored ones.
 *
 * @param inputIndex an earlier column of the scan that is stored or has a cache key
 */
public record DerivedColumn(int inputIndex, Function<OperatorContext, ColumnMapper> mapperFactory) {}
