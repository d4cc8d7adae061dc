package dev.zaffre.sql.logical;

import java.util.function.IntPredicate;
import java.util.function.Supplier;

/** The cluster versions whose functions the expressions of the current planning may call. */
public final class PlanningVersion {
    private static final ScopedValue<IntPredicate> SUPPORTED_VERSIONS = ScopedValue.newInstance();

    private PlanningVersion() {}

    public static <T> T runPlanning(IntPredicate supportedVersions, Supplier<T> planning) {
        return ScopedValue.where(SUPPORTED_VERSIONS, supportedVersions).call(planning::get);
    }

    /** Returns false outside of {@link #runPlanning}. */
    public static boolean supportsVersion(int clusterVersion) {
        return SUPPORTED_VERSIONS.isBound() && SUPPORTED_VERSIONS.get().test(clusterVersion);
    }
}
