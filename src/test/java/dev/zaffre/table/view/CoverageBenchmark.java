package dev.zaffre.table.view;

import dev.zaffre.table.catalog.ViewCoverage;
import dev.zaffre.table.coverage.CoverageUnit;
import dev.zaffre.table.metadata.Manifest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Times a coordinator's work on one view's coverage. The arguments are the partitions, and the fact and state files of each. */
public final class CoverageBenchmark {
    private static final int REPETITION_COUNT = 41;

    private interface Step {
        void runStep() throws IOException;
    }

    private CoverageBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        MemoryCatalog catalog = new MemoryCatalog();
        List<CoverageUnit> units = new ArrayList<>();
        List<Manifest.Entry> factFiles = new ArrayList<>();
        List<Manifest.Entry> stateFiles = new ArrayList<>();
        for (int day = 0; day < Integer.parseInt(arguments[0]); day++) {
            List<Manifest.Entry> files = catalog.createFiles(day, Integer.parseInt(arguments[1]));
            List<Manifest.Entry> states = catalog.createFiles(day, Integer.parseInt(arguments[2]));
            units.add(MemoryCatalog.createUnit(files, states));
            factFiles.addAll(files);
            stateFiles.addAll(states);
        }
        catalog.appendFiles("t", factFiles);
        catalog.appendFiles("v", stateFiles);
        catalog.setUnits(units);
        catalog.appendFiles("t", catalog.createFiles(0, 1));

        ViewCoverage view = catalog.getView();
        printTime("resolution without a previous version", () -> resolveView(catalog, null));
        printTime("commit of an append", () -> catalog.appendFiles("t", catalog.createFiles(0, 1)));
        printTime("resolution after appends", () -> resolveView(catalog, view));
        printTime("resolution and scopes", () -> catalog.describeView(resolveView(catalog, view)));
        printTime("scopes for a later query", () -> catalog.describeView(view));
        printTime("idle round of the maintenance", () -> new UnitPolicy(view, 1).selectMerges());
        printTime("commit without one unit", () -> {
            units.removeLast();
            catalog.setUnits(units);
        });
        System.out.printf("That commit stores %,d bytes%n", catalog.getLastCommitByteCount());
    }

    private static ViewCoverage resolveView(MemoryCatalog catalog, @Nullable ViewCoverage previous) {
        ViewCoverage view = catalog.getView();
        return Objects.requireNonNull(
                ViewCoverage.resolveView(view.getStates(), Map.of("t", view.getFact()), previous));
    }

    private static void printTime(String name, Step step) throws IOException {
        long[] nanos = new long[REPETITION_COUNT];
        for (int index = 0; index < nanos.length; index++) {
            long startNanos = System.nanoTime();
            step.runStep();
            nanos[index] = System.nanoTime() - startNanos;
        }
        Arrays.sort(nanos);
        System.out.printf("%s: median %.3f ms%n", name, (double) nanos[nanos.length / 2] / 1e6);
    }
}
