package dev.zaffre.sql.parser;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.calcite.config.CalciteConnectionConfig;
import org.apache.calcite.config.CalciteConnectionProperty;
import org.apache.calcite.jdbc.CalciteSchema;
import org.apache.calcite.prepare.CalciteCatalogReader;
import org.apache.calcite.rel.RelRoot;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rel.type.RelDataTypeSystem;
import org.apache.calcite.runtime.CalciteContextException;
import org.apache.calcite.schema.impl.AbstractSchema;
import org.apache.calcite.schema.impl.AbstractTable;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParseException;
import org.apache.calcite.sql.parser.SqlParser;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.SqlTypeFactoryImpl;
import org.apache.calcite.sql.validate.SqlValidator;
import org.jspecify.annotations.Nullable;

/**
 * Parses, validates and converts queries over one list of tables with Calcite, which resolves names, stars, scopes and
 * grouping. Types and the meaning of expressions are left to the binder. Thread-safe.
 */
public final class QueryParser {
    public static final String SCHEMA_NAME = "public";

    private static final int CACHED_TREE_COUNT = 256;
    private static final int MAX_CACHED_LINE_COUNT = 1_024;
    private static final SqlParser.Config PARSER_CONFIG =
            SqlParser.config().withConformance(NameValidator.CONFORMANCE).withIdentifierMaxLength(Integer.MAX_VALUE);
    private static final CalciteConnectionConfig CONNECTION_CONFIG =
            CalciteConnectionConfig.DEFAULT.set(CalciteConnectionProperty.CASE_SENSITIVE, "false");

    /** A table as Calcite sees it. */
    static final class CatalogTable extends AbstractTable {
        final TableSchema schema;

        CatalogTable(TableSchema schema) {
            this.schema = schema;
        }

        @Override
        public RelDataType getRowType(RelDataTypeFactory typeFactory) {
            requireReadable(schema);
            return typeFactory.createStructType(
                    Collections.nCopies(schema.columns().size(), OpaqueFunction.createValueType(typeFactory)),
                    schema.columns().stream().map(TableColumn::name).toList());
        }
    }

    /** All that parsing reads of a table. */
    private record TableNames(
            String name, List<String> columnNames, @Nullable String failure) {}

    /** The result of Calcite, which binders only read. */
    private record Tree(RelRoot root, Set<Integer> repeatedLineNumbers, List<String> columnNames) {}

    private record TreeKey(List<RewrittenSql.Line> lines, Map<Operation.MergedColumn, TypeName> mergedColumnTypes) {}

    /** Calcite takes most of the planning time, and queries that differ only in literals share its result. */
    private final Cache<TreeKey, Tree> trees;

    private final CalciteSchema rootSchema = CalciteSchema.createRootSchema(false, false);

    private final List<TableNames> names;
    private final FunctionNames functionNames;
    private final Map<String, TableSchema> tablesByName = new HashMap<>();

    public QueryParser(List<TableSchema> tables, FunctionNames functionNames) {
        this(
                tables,
                functionNames,
                CacheBuilder.newBuilder()
                        .maximumSize(CACHED_TREE_COUNT)
                        .softValues()
                        .build());
    }

    private QueryParser(List<TableSchema> tables, FunctionNames functionNames, Cache<TreeKey, Tree> trees) {
        this.functionNames = functionNames;
        this.trees = trees;
        tables.forEach(table -> tablesByName.put(table.name(), table));
        names = listNames(tables);
        CalciteSchema schema = rootSchema.add(SCHEMA_NAME, new AbstractSchema());
        tables.forEach(table -> schema.add(table.name(), new CatalogTable(table)));
    }

    /** Returns a parser for {@code tables}, which keeps the cached trees if only versions and statistics have changed. */
    public QueryParser withTables(List<TableSchema> tables) {
        return names.equals(listNames(tables))
                ? new QueryParser(tables, functionNames, trees)
                : new QueryParser(tables, functionNames);
    }

    /** Throws DATA_CORRUPT if the files of {@code table} could not be imported, and INVALID_SQL if its name is ambiguous. */
    public static void requireReadable(TableSchema table) {
        String failure = table.failure();
        if (failure != null) {
            throw new ZaffreException(
                    table.lookupKey() == null ? ErrorCode.DATA_CORRUPT : ErrorCode.INVALID_SQL, failure);
        }
    }

    /** Returns the query that {@code tokens} spell, or throws INVALID_SQL or UNSUPPORTED. */
    public ParsedQuery parse(List<Token> tokens, Parameters parameters) {
        return parse(DialectRewriter.rewrite(Desugarer.desugar(tokens), parameters), Map.of());
    }

    private ParsedQuery parse(RewrittenSql source, Map<Operation.MergedColumn, TypeName> mergedColumnTypes) {
        TreeKey key = new TreeKey(source.lines(), mergedColumnTypes);
        Tree tree = trees.getIfPresent(key);
        if (tree == null) {
            tree = convert(source, mergedColumnTypes, /* extendsJoinScope= */ false);
            if (source.lines().size() <= MAX_CACHED_LINE_COUNT) {
                trees.put(key, tree);
            }
        }
        return new ParsedQuery(
                tree.root(), tree.repeatedLineNumbers(), tree.columnNames(), source, tablesByName, addedTypes -> {
                    Map<Operation.MergedColumn, TypeName> types = new HashMap<>(mergedColumnTypes);
                    types.putAll(addedTypes);
                    return types.equals(mergedColumnTypes) ? Optional.empty() : Optional.of(parse(source, types));
                });
    }

    private static List<TableNames> listNames(List<TableSchema> tables) {
        return tables.stream()
                .map(table -> new TableNames(
                        table.name(),
                        table.columns().stream().map(TableColumn::name).toList(),
                        table.failure()))
                .toList();
    }

    private Tree convert(
            RewrittenSql source, Map<Operation.MergedColumn, TypeName> mergedColumnTypes, boolean extendsJoinScope) {
        ColumnNames columnNames = new ColumnNames();
        CalciteCatalogReader catalogReader = new CalciteCatalogReader(
                rootSchema, List.of(SCHEMA_NAME), new SqlTypeFactoryImpl(RelDataTypeSystem.DEFAULT), CONNECTION_CONFIG);
        SqlValidator validator = new NameValidator(catalogReader, source, columnNames, mergedColumnTypes);
        QueryNormalizer normalizer = new QueryNormalizer(source, columnNames, functionNames, extendsJoinScope);
        try {
            SqlNode query = validator.validate(ShadowingAliases.renameTables(normalizer.normalize(parseText(source))));
            RelationConverter converter = new RelationConverter(validator, catalogReader);
            return new Tree(converter.convert(query), converter.getRepeatedLineNumbers(), columnNames.listNames(query));
        } catch (CalciteContextException e) {
            if (normalizer.hasRestrictedJoinScope()) {
                // PostgreSQL refuses an ON that reads a table before the comma, but its meaning is clear.
                return convert(source, mergedColumnTypes, /* extendsJoinScope= */ true);
            }
            throw toValidationError(e, source.getToken(e.getPosLine()).position());
        }
    }

    private static SqlNode parseText(RewrittenSql source) {
        try {
            SqlNode statement = SqlParser.create(source.getText(), PARSER_CONFIG)
                    .parseStmtList()
                    .getFirst();
            if (!statement.isA(SqlKind.QUERY)) {
                throw source.getToken(statement).createSyntaxError();
            }
            return statement;
        } catch (SqlParseException e) {
            if (e.getCause() instanceof StackOverflowError overflow) {
                throw overflow;
            }
            SqlParserPos position = e.getPos();
            throw source.getToken(position == null ? 1 : position.getEndLineNum())
                    .createSyntaxError();
        }
    }

    private static ZaffreException toValidationError(CalciteContextException error, Position position) {
        String message = ShadowingAliases.restoreNames(
                String.valueOf(requireNonNull(error.getCause()).getMessage()));
        return message.startsWith("Object '")
                ? new UnknownTableException(position, message.replaceFirst("Object", "Table"))
                : position.createError(ErrorCode.INVALID_SQL, message);
    }
}
