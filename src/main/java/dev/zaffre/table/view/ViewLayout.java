package dev.zaffre.table.view;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.ViewDefinition;
import dev.zaffre.plan.ViewDefinition.NamedValue;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.coverage.StoredView;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.TableProperties;
import dev.zaffre.table.write.StateWriter;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Derives the layout of a view's states from its properties and its fact table. */
final class ViewLayout {
    private ViewLayout() {}

    /** Returns a manifest without files. It keeps the owner and the cluster_join of {@code previous}, and throws if a property is invalid. */
    static Manifest createTable(
            String viewName, StoredView view, TableProperties previous, TableSet tables, StateWriter writer) {
        ViewDefinition definition = view.getDefinition();
        Manifest fact = tables.getReadableTable(definition.getFactTableName()).getManifest();
        Map<String, String> values = new HashMap<>(view.getPropertyValues());
        FactPartitions.findPartitionKey(definition, fact.properties())
                .ifPresent(key -> values.putIfAbsent("partition_by", formatPartitioning(key, fact.properties())));
        TableProperties inherited = new TableProperties(
                null,
                null,
                List.of(),
                TableProperties.DEFAULT_FILE_ROW_COUNT,
                List.of(),
                previous.owner(),
                previous.clusterJoin(),
                0);
        TableProperties properties =
                writer.parseProperties(viewName, definition.listStoredColumns(), values, inherited, tables);
        if (!values.containsKey("cluster_by")) {
            properties = properties.withClusteringKey(chooseClusteringKey(definition, properties));
        }
        return writer.createTable(viewName, definition.listStoredColumns(), properties, fact.replicaCount(), tables);
    }

    /** Sorted keys compress well, and have narrow bounds. Most queries select a period, so a time leads unless partitions do. */
    private static List<String> chooseClusteringKey(ViewDefinition definition, TableProperties properties) {
        Set<String> names = new LinkedHashSet<>();
        definition.keys().stream()
                .filter(key -> properties.partitioning() == null
                        && List.of(Type.DATE, Type.TIMESTAMP, Type.TIMESTAMPTZ)
                                .contains(key.value().type()))
                .findFirst()
                .ifPresent(key -> names.add(key.name()));
        if (properties.distribution() != null) {
            names.addAll(properties.distribution().columns());
        }
        definition.keys().forEach(key -> names.add(key.name()));
        return List.copyOf(names);
    }

    private static String formatPartitioning(NamedValue key, TableProperties fact) {
        String name = '"' + key.name().replace("\"", "\"\"") + '"';
        String unit = fact.partitioning() == null ? null : fact.partitioning().truncationUnit();
        return unit != null
                        && List.of(Type.DATE, Type.TIMESTAMP)
                                .contains(key.value().type())
                ? "date_trunc('" + unit + "', " + name + ")"
                : name;
    }
}
