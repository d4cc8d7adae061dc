package dev.zaffre.sql.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.QueryPlan;
import dev.zaffre.plan.external.CsvOptions;
import dev.zaffre.plan.external.ExportSpec;
import dev.zaffre.sql.QueryPlanner;
import dev.zaffre.sql.SqlStatement;
import dev.zaffre.sql.ast.WriteStatement;
import dev.zaffre.sql.write.WritePlan.NewRows;
import dev.zaffre.storage.object.Locations;
import dev.zaffre.storage.parquet.ParquetOutput;
import java.nio.charset.Charset;
import java.util.List;

/** {@code COPY TO} a URL. The prefix of {@code spec} is the directory, with its final slash. */
public record UrlExport(NewRows rows, ExportSpec spec) implements WritePlan {
    static UrlExport planExport(WriteStatement.CopyToUrl copy, QueryPlanner planner, SqlStatement statement) {
        UrlOptions options = UrlOptions.parseOptions(copy.url(), copy.options(), /* isInput= */ false);
        String directory = Locations.resolvePath(options.location(), "");
        QueryPlan query = planner.planQuery(copy.query(), statement);
        if (options.isParquet()) {
            ParquetOutput.requireDistinctNames(query.columns());
            return new UrlExport(NewRows.of(query), new ExportSpec(directory, query.columns(), null, null));
        }
        if (options.isBinary()) {
            return new UrlExport(NewRows.of(query), new ExportSpec(directory, query.columns(), null, options.values()));
        }
        CsvOptions csv = options.isCsv() ? CsvOptions.parseOptions(options.values(), /* isStrict= */ true) : null;
        if (csv != null
                && csv.encoding() != null
                && !Charset.forName(csv.encoding()).equals(UTF_8)) {
            throw new ZaffreException(ErrorCode.UNSUPPORTED, "An export has the encoding UTF8");
        }
        List<Column> columns = query.columns().stream()
                .map(column -> new Column(column.name(), Type.VARCHAR))
                .toList();
        return new UrlExport(
                new NewRows(query, TargetColumns.convertValues(query, columns, statement.session())),
                new ExportSpec(directory, columns, csv, csv == null ? options.values() : null));
    }
}
