package dev.zaffre.cli.cluster;

import java.util.BitSet;

/** A set of CPUs in the list syntax of taskset, such as {@code 0-7,16-23}. */
public record CpuList(String text, int cpuCount) {
    public static CpuList parse(String text) {
        BitSet cpus = new BitSet();
        for (String range : text.split(",", -1)) {
            if (!range.matches("\\d{1,4}(-\\d{1,4})?")) {
                throw new IllegalArgumentException("expected a CPU list such as 0-7,16-23, but got '" + text + "'");
            }
            String[] bounds = range.split("-", -1);
            int first = Integer.parseInt(bounds[0]);
            int last = Integer.parseInt(bounds[bounds.length - 1]);
            if (last < first) {
                throw new IllegalArgumentException("the CPU range '" + range + "' is empty");
            }
            cpus.set(first, last + 1);
        }
        return new CpuList(text, cpus.cardinality());
    }
}
