package dev.zaffre.sql;

import dev.zaffre.plan.Catalog;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.TableSchema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The catalog of one planning run. It keeps one list of tables, and the first answer to each uniqueness question. */
final class RecordingCatalog implements Catalog {
    private record Question(String tableName, List<String> columnNames) {}

    private record Answer(TableSchema table, boolean isUnique) {}

    private final Catalog catalog;
    private final List<TableSchema> tables;
    private final Map<Question, Answer> answers = new HashMap<>();

    RecordingCatalog(Catalog catalog, List<TableSchema> tables) {
        this.catalog = catalog;
        this.tables = tables;
    }

    @Override
    public List<TableSchema> listTables() {
        return tables;
    }

    @Override
    public long countCandidateRows(PlanNode.Scan scan) {
        return catalog.countCandidateRows(scan);
    }

    @Override
    public boolean isUniqueKey(TableSchema table, List<String> columnNames) {
        return answers.computeIfAbsent(
                        new Question(table.name(), columnNames),
                        _ -> new Answer(table, catalog.isUniqueKey(table, columnNames)))
                .isUnique();
    }

    /** Returns whether the catalog still gives every recorded answer. */
    boolean isCurrent() {
        return answers.entrySet().stream()
                .allMatch(entry -> entry.getValue().isUnique()
                        == catalog.isUniqueKey(
                                entry.getValue().table(), entry.getKey().columnNames()));
    }
}
