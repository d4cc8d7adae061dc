package dev.zaffre.bench.report;

import java.util.stream.DoubleStream;

/** Exact nearest-rank percentiles. They are NaN if there is no sample. */
public record Distribution(int sampleCount, double p50, double p99, double max) {
    /** Summarizes the samples that are not NaN. */
    public static Distribution of(DoubleStream samples) {
        double[] sorted = sortSamples(samples);
        return new Distribution(
                sorted.length, getPercentile(sorted, 50), getPercentile(sorted, 99), getPercentile(sorted, 100));
    }

    static double computePercentile(DoubleStream samples, int percent) {
        return getPercentile(sortSamples(samples), percent);
    }

    private static double[] sortSamples(DoubleStream samples) {
        return samples.filter(sample -> !Double.isNaN(sample)).sorted().toArray();
    }

    private static double getPercentile(double[] sorted, long percent) {
        return sorted.length == 0 ? Double.NaN : sorted[(int) Math.ceilDiv(sorted.length * percent, 100) - 1];
    }
}
