package dev.zaffre.common;

import com.sun.management.OperatingSystemMXBean;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ObjDoubleConsumer;
import java.util.stream.Stream;

/** The metrics of one node. Components register theirs at construction, so each is exported from startup. */
public final class Metrics {
    private final PrometheusRegistry registry = new PrometheusRegistry();

    public Metrics() {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        CounterWithCallback.builder()
                .name("process_cpu_seconds_total")
                .help("CPU time that this process has used.")
                .callback(callback -> callback.call(system.getProcessCpuTime() / 1e9))
                .register(registry);
        CounterWithCallback.builder()
                .name("process_disk_read_bytes_total")
                .help("Bytes that this process has read from storage devices, and not from the page cache.")
                .callback(callback -> readDiskBytes().ifPresent(callback::call))
                .register(registry);
    }

    /** Returns nothing on a kernel without I/O accounting. */
    private static OptionalLong readDiskBytes() {
        try (Stream<String> lines = Files.lines(Path.of("/proc/self/io"))) {
            return lines.filter(line -> line.startsWith("read_bytes: "))
                    .mapToLong(line -> Long.parseLong(line.substring(line.indexOf(' ') + 1)))
                    .findFirst();
        } catch (IOException _) {
            return OptionalLong.empty();
        }
    }

    /** Registers a counter; {@code name} ends with {@code _total}. */
    public LongAdder registerCounter(String name, String help) {
        LongAdder counter = new LongAdder();
        registerCounter(name, help, counter::sum);
        return counter;
    }

    public void registerCounter(String name, String help, LongSupplier value) {
        CounterWithCallback.builder()
                .name(name)
                .help(help)
                .callback(callback -> callback.call((double) value.getAsLong()))
                .register(registry);
    }

    /** Returns the function that adds 1 to the counter with a value of {@code label}. */
    public Consumer<String> registerLabeledCounter(String name, String help, String label, Collection<String> values) {
        Counter counter = Counter.builder()
                .name(name)
                .help(help)
                .labelNames(label)
                .withoutExemplars()
                .register(registry);
        values.forEach(counter::initLabelValues);
        return value -> counter.labelValues(value).inc();
    }

    /** Returns the function that adds a duration in seconds to the histogram with a value of {@code label}. */
    public ObjDoubleConsumer<String> registerHistogram(
            String name, String help, String label, Collection<String> values) {
        Histogram histogram = Histogram.builder()
                .name(name)
                .help(help)
                .labelNames(label)
                .classicOnly()
                .classicUpperBounds(0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 2, 5, 10, 30, 100, 300, 1000)
                .withoutExemplars()
                .register(registry);
        values.forEach(histogram::initLabelValues);
        return (value, seconds) -> histogram.labelValues(value).observe(seconds);
    }

    public void registerGauge(String name, String help, LongSupplier value) {
        GaugeWithCallback.builder()
                .name(name)
                .help(help)
                .callback(callback -> callback.call((double) value.getAsLong()))
                .register(registry);
    }

    /** Returns every metric in the Prometheus text format. */
    public byte[] formatText() {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(output, registry.scrape());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.toByteArray();
    }
}
