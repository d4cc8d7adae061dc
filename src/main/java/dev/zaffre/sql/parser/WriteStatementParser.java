package dev.zaffre.sql.parser;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Streams;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.sql.ast.FromItem;
import dev.zaffre.sql.ast.FromItem.Alias;
import dev.zaffre.sql.ast.FromItem.NamedTable;
import dev.zaffre.sql.ast.Identifier;
import dev.zaffre.sql.ast.Option;
import dev.zaffre.sql.ast.Position;
import dev.zaffre.sql.ast.QualifiedName;
import dev.zaffre.sql.ast.Query;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.Statement;
import dev.zaffre.sql.ast.Statement.CopyTo;
import dev.zaffre.sql.ast.TypeReference;
import dev.zaffre.sql.ast.WriteStatement;
import dev.zaffre.sql.ast.WriteStatement.AlterTable;
import dev.zaffre.sql.ast.WriteStatement.Assignment;
import dev.zaffre.sql.ast.WriteStatement.ColumnDefinition;
import dev.zaffre.sql.ast.WriteStatement.CopyFrom;
import dev.zaffre.sql.ast.WriteStatement.CreateMaterializedView;
import dev.zaffre.sql.ast.WriteStatement.CreateRole;
import dev.zaffre.sql.ast.WriteStatement.CreateSchema;
import dev.zaffre.sql.ast.WriteStatement.CreateTable;
import dev.zaffre.sql.ast.WriteStatement.CreateTableAs;
import dev.zaffre.sql.ast.WriteStatement.CreateView;
import dev.zaffre.sql.ast.WriteStatement.Delete;
import dev.zaffre.sql.ast.WriteStatement.Drop;
import dev.zaffre.sql.ast.WriteStatement.Grant;
import dev.zaffre.sql.ast.WriteStatement.GrantRole;
import dev.zaffre.sql.ast.WriteStatement.GrantScope;
import dev.zaffre.sql.ast.WriteStatement.Insert;
import dev.zaffre.sql.ast.WriteStatement.MergeAction;
import dev.zaffre.sql.ast.WriteStatement.ObjectKind;
import dev.zaffre.sql.ast.WriteStatement.Privilege;
import dev.zaffre.sql.ast.WriteStatement.RefreshMaterializedView;
import dev.zaffre.sql.ast.WriteStatement.RenameTo;
import dev.zaffre.sql.ast.WriteStatement.Revoke;
import dev.zaffre.sql.ast.WriteStatement.RevokeRole;
import dev.zaffre.sql.ast.WriteStatement.SetProperties;
import dev.zaffre.sql.ast.WriteStatement.Truncate;
import dev.zaffre.sql.ast.WriteStatement.Update;
import dev.zaffre.sql.parser.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Parses the statements that change rows, definitions or privileges, and COPY. */
final class WriteStatementParser {
    private final TokenStream tokens;
    private final SelectParser queries;
    private final ExpressionParser expressions;

    WriteStatementParser(TokenStream tokens, SelectParser queries) {
        this.tokens = tokens;
        this.queries = queries;
        expressions = queries.getExpressionParser();
    }

    /** Parses the statement after its first {@code keyword}, or returns null if that starts another kind. */
    @Nullable
    Statement parseStatement(String keyword) {
        Statement statement = switch (keyword) {
            case "create" -> parseCreate();
            case "alter" -> parseAlter();
            case "drop" -> parseDrop();
            case "insert" -> parseInsert();
            case "update" -> parseUpdate();
            case "delete" -> {
                tokens.expect("from");
                yield new Delete(parseTarget(), queries.parseFromItems("using"), expressions.parseClause("where"));
            }
            case "merge" -> parseMerge();
            case "truncate" -> parseTruncate();
            case "refresh" -> {
                tokens.expect("materialized", "view");
                tokens.accept("concurrently");
                yield new RefreshMaterializedView(tokens.readQualifiedName());
            }
            case "copy" -> parseCopy();
            case "grant", "revoke" -> parseGrant(keyword.equals("revoke"));
            default -> null;
        };
        tokens.rejectUnsupported("on", "conflict");
        tokens.rejectUnsupported("returning");
        return statement;
    }

    private Statement parseCreateIndex() {
        tokens.accept("concurrently");
        tokens.accept("if", "not", "exists");
        if (!tokens.startsWith("on")) {
            var _ = tokens.readIdentifier();
        }
        tokens.expect("on");
        QualifiedName table = tokens.readQualifiedName();
        if (tokens.accept("using")) {
            var _ = tokens.readIdentifier();
        }
        return new WriteStatement.CreateIndex(table, tokens.readParenthesizedList(() -> {
            Identifier name = tokens.readIdentifier();
            tokens.acceptAnyOf("asc", "desc");
            return name;
        }));
    }

    private Statement parseCreate() {
        if (tokens.accept("index")) {
            return parseCreateIndex();
        }
        boolean orReplace = tokens.accept("or", "replace");
        tokens.acceptAnyOf("local", "global");
        boolean isTemporary = tokens.acceptAnyOf("temp", "temporary");
        tokens.accept("unlogged");
        ObjectKind kind = parseObjectKind("CREATE");
        if (kind != ObjectKind.VIEW && (orReplace || (isTemporary && kind != ObjectKind.TABLE))) {
            throw tokens.createUnsupportedError((orReplace ? "CREATE OR REPLACE " : "CREATE TEMPORARY ")
                    + kind.name().replace('_', ' '));
        }
        return switch (kind) {
            case TABLE -> parseCreateTable(isTemporary);
            case VIEW -> parseCreateView(orReplace, isTemporary);
            case MATERIALIZED_VIEW -> parseCreateMaterializedView();
            case SCHEMA -> {
                boolean ifNotExists = tokens.accept("if", "not", "exists");
                yield new CreateSchema(tokens.readIdentifier(), ifNotExists);
            }
            case ROLE -> new CreateRole(tokens.readIdentifier());
        };
    }

    private ObjectKind parseObjectKind(String commandName) {
        ObjectKind kind = tokens.acceptConstant(ObjectKind.values());
        if (kind == null) {
            throw createUnsupportedVariantError(commandName);
        }
        return kind;
    }

    private Statement parseCreateTable(boolean isTemporary) {
        boolean ifNotExists = tokens.accept("if", "not", "exists");
        QualifiedName name = tokens.readQualifiedName();
        if (tokens.startsWith("(") && !tokens.peek(2).isAnyOf(",", ")")) {
            List<ColumnDefinition> columns = tokens.readParenthesizedList(this::parseColumnDefinition);
            return new CreateTable(name, isTemporary, ifNotExists, columns, parseProperties());
        }
        List<Identifier> columnNames = tokens.readColumnNames();
        List<Option> properties = parseProperties();
        tokens.expect("as");
        Query query = queries.parseQuery();
        boolean withData = tokens.accept("with", "data") || !tokens.accept("with", "no", "data");
        return new CreateTableAs(name, isTemporary, ifNotExists, columnNames, properties, query, withData);
    }

    private ColumnDefinition parseColumnDefinition() {
        rejectConstraint();
        Identifier name = tokens.readIdentifier();
        TypeReference type = new TypeParser(tokens).parseType();
        boolean isNotNull = !tokens.accept("null") && tokens.accept("not", "null");
        rejectConstraint();
        return new ColumnDefinition(name, type, isNotNull);
    }

    private void rejectConstraint() {
        tokens.rejectUnsupported("primary", "key");
        tokens.rejectUnsupported("foreign", "key");
        for (String keyword : List.of("constraint", "unique", "check", "references", "default", "generated", "like")) {
            tokens.rejectUnsupported(keyword);
        }
    }

    private List<Option> parseProperties() {
        List<Option> properties = tokens.accept("with") ? tokens.readParenthesizedList(this::parseOption) : List.of();
        tokens.rejectUnsupported("on", "commit", "drop");
        tokens.rejectUnsupported("on", "commit", "delete", "rows");
        tokens.accept("on", "commit", "preserve", "rows");
        return properties;
    }

    private Option parseOption() {
        Identifier name = tokens.readLabel();
        boolean hasValue = tokens.accept("=") || !tokens.peek().isAnyOf(",", ")");
        if (tokens.peek().isAnyOf("(", "*")) {
            throw tokens.createUnsupportedError("A list as the value of the option " + name);
        }
        return new Option(name.position(), name.text(), hasValue ? tokens.readOptionValue() : "true");
    }

    private Statement parseCreateView(boolean orReplace, boolean isTemporary) {
        QualifiedName name = tokens.readQualifiedName();
        List<Identifier> columnNames = tokens.readColumnNames();
        tokens.expect("as");
        Position start = tokens.getPosition();
        return new CreateView(
                name, orReplace, isTemporary, columnNames, queries.parseQuery(), tokens.getTextFrom(start));
    }

    private Statement parseCreateMaterializedView() {
        boolean ifNotExists = tokens.accept("if", "not", "exists");
        QualifiedName name = tokens.readQualifiedName();
        List<Identifier> columnNames = tokens.readColumnNames();
        List<Option> properties = parseProperties();
        tokens.expect("as");
        Position start = tokens.getPosition();
        Query query = queries.parseQuery();
        String queryText = tokens.getTextFrom(start);
        tokens.rejectUnsupported("with", "no", "data");
        tokens.accept("with", "data");
        return new CreateMaterializedView(name, ifNotExists, columnNames, properties, query, queryText);
    }

    private Statement parseAlter() {
        ObjectKind kind = tokens.acceptConstant(
                new ObjectKind[] {ObjectKind.TABLE, ObjectKind.VIEW, ObjectKind.MATERIALIZED_VIEW});
        if (kind == null) {
            throw createUnsupportedVariantError("ALTER");
        }
        boolean ifExists = tokens.accept("if", "exists");
        tokens.accept("only");
        QualifiedName name = tokens.readQualifiedName();
        if (tokens.accept("rename", "to")) {
            return new AlterTable(kind, name, ifExists, new RenameTo(tokens.readIdentifier()));
        }
        if (!tokens.peek(1).is("constraint") && tokens.accept("rename")) {
            tokens.accept("column");
            Identifier oldName = tokens.readIdentifier();
            tokens.expect("to");
            return new AlterTable(
                    kind, name, ifExists, new WriteStatement.RenameColumn(oldName, tokens.readIdentifier()));
        }
        if (tokens.peek(1).is("(") && tokens.accept("set")) {
            return new AlterTable(
                    kind, name, ifExists, new SetProperties(tokens.readParenthesizedList(this::parseOption)));
        }
        if (tokens.startsWith("add")) {
            return new AlterTable(kind, name, ifExists, new WriteStatement.AddColumns(tokens.readList(() -> {
                tokens.expect("add");
                tokens.accept("column");
                tokens.rejectUnsupported("if", "not", "exists");
                return parseColumnDefinition();
            })));
        }
        if (tokens.accept("reset")) {
            List<Option> emptyValues = tokens.readParenthesizedList(tokens::readLabel).stream()
                    .map(key -> new Option(key.position(), key.text(), ""))
                    .toList();
            return new AlterTable(kind, name, ifExists, new SetProperties(emptyValues));
        }
        throw createUnsupportedVariantError("This form of ALTER TABLE");
    }

    private Statement parseDrop() {
        ObjectKind kind = parseObjectKind("DROP");
        boolean ifExists = tokens.accept("if", "exists");
        List<QualifiedName> names = tokens.readList(tokens::readQualifiedName);
        return new Drop(kind, names, ifExists, !tokens.accept("restrict") && tokens.accept("cascade"));
    }

    private Statement parseInsert() {
        tokens.expect("into");
        QualifiedName table = tokens.readQualifiedName();
        List<Identifier> columnNames =
                queries.isAtQuery(1) || tokens.peek(1).is("(") ? List.of() : tokens.readColumnNames();
        tokens.rejectUnsupported("default", "values");
        return new Insert(table, columnNames, queries.parseQuery());
    }

    private Statement parseUpdate() {
        NamedTable table = parseTarget();
        return new Update(table, parseAssignments(), queries.parseFromItems("from"), expressions.parseClause("where"));
    }

    private Statement parseMerge() {
        tokens.expect("into");
        NamedTable table = parseTarget();
        List<FromItem> sources = queries.parseFromItems("using");
        SqlExpression condition = expressions.parseClause("on");
        if (sources.size() != 1 || condition == null) {
            throw tokens.createSyntaxError();
        }
        List<WriteStatement.MergeClause> clauses = new ArrayList<>();
        do {
            clauses.add(parseMergeClause());
        } while (tokens.startsWith("when"));
        return new WriteStatement.Merge(table, sources.getFirst(), condition, List.copyOf(clauses));
    }

    private WriteStatement.MergeClause parseMergeClause() {
        tokens.expect("when");
        boolean isMatched = !tokens.accept("not");
        tokens.expect("matched");
        SqlExpression condition = requireNonNullElse(
                expressions.parseClause("and"), new SqlExpression.BooleanLiteral(tokens.getPosition(), true));
        tokens.expect("then");
        MergeAction action = tokens.acceptConstant(
                isMatched
                        ? new MergeAction[] {MergeAction.UPDATE, MergeAction.DELETE, MergeAction.DO_NOTHING}
                        : new MergeAction[] {MergeAction.INSERT, MergeAction.DO_NOTHING});
        if (action == null) {
            throw tokens.createSyntaxError();
        }
        if (action == MergeAction.INSERT) {
            List<Identifier> names = tokens.readColumnNames();
            boolean hasOnlyDefaults = names.isEmpty() && tokens.accept("default");
            tokens.expect("values");
            return new WriteStatement.MergeClause(
                    false,
                    condition,
                    action,
                    names,
                    hasOnlyDefaults
                            ? List.of(new SqlExpression.DefaultValue(tokens.getPosition()))
                            : tokens.readParenthesizedList(expressions::parseExpressionOrDefault));
        }
        List<Assignment> assignments = action == MergeAction.UPDATE ? parseAssignments() : List.of();
        return new WriteStatement.MergeClause(
                isMatched,
                condition,
                action,
                assignments.stream().map(Assignment::column).toList(),
                assignments.stream().map(Assignment::value).toList());
    }

    private List<Assignment> parseAssignments() {
        tokens.expect("set");
        return tokens.readList(this::parseAssignment).stream()
                .flatMap(List::stream)
                .toList();
    }

    /** Parses {@code a = 1} or {@code (a, b) = (1, 2)}. */
    private List<Assignment> parseAssignment() {
        boolean isList = tokens.startsWith("(");
        List<Identifier> columns = isList ? tokens.readColumnNames() : List.of(tokens.readIdentifier());
        tokens.expect("=");
        if (!isList) {
            return List.of(new Assignment(columns.getFirst(), expressions.parseExpressionOrDefault()));
        }
        tokens.accept("row");
        if (queries.isAtQuery(1)) {
            return RowAssignments.splitSubquery(columns, queries.parseParenthesizedQuery());
        }
        List<SqlExpression> values = tokens.readParenthesizedList(expressions::parseExpressionOrDefault);
        if (values.size() != columns.size()) {
            throw tokens.createError("SET has %d values for %d columns".formatted(values.size(), columns.size()));
        }
        return Streams.zip(columns.stream(), values.stream(), Assignment::new).toList();
    }

    private NamedTable parseTarget() {
        tokens.accept("only");
        QualifiedName name = tokens.readQualifiedName();
        boolean hasAlias = tokens.accept("as") || (!tokens.startsWith("set") && queries.isAtImplicitAlias());
        return new NamedTable(name, hasAlias ? new Alias(tokens.readIdentifier(), List.of()) : null);
    }

    private Statement parseTruncate() {
        tokens.accept("table");
        tokens.accept("only");
        List<QualifiedName> tables = tokens.readList(tokens::readQualifiedName);
        tokens.acceptAnyOf("cascade", "restrict");
        return new Truncate(tables);
    }

    private Statement parseCopy() {
        Position start = tokens.getPosition();
        if (tokens.startsWith("(")) {
            return parseCopyTo(queries.parseParenthesizedQuery(), tokens.getTextFrom(start));
        }
        QualifiedName table = tokens.readQualifiedName();
        String tableText = tokens.getTextFrom(start);
        List<Identifier> columnNames = tokens.readColumnNames();
        if (tokens.accept("from")) {
            return new CopyFrom(table, columnNames, parseUrlUnless("stdin"), parseCopyOptions());
        }
        String items = columnNames.isEmpty()
                ? "*"
                : columnNames.stream().map(Identifier::toQuotedText).collect(joining(", "));
        return parseCopyTo(
                new Query(SelectParser.createTableQuery(table, columnNames)), "SELECT " + items + " FROM " + tableText);
    }

    private Statement parseCopyTo(Query query, String queryText) {
        tokens.expect("to");
        String url = parseUrlUnless("stdout");
        return url == null
                ? new CopyTo(query, queryText, parseCopyOptions())
                : new WriteStatement.CopyToUrl(query, url, parseCopyOptions());
    }

    private @Nullable String parseUrlUnless(String keyword) {
        tokens.rejectUnsupported("program");
        return tokens.accept(keyword) ? null : tokens.readText(Kind.STRING);
    }

    /** Also reads the older syntax without parentheses, such as {@code CSV HEADER DELIMITER AS ';'}. */
    private List<Option> parseCopyOptions() {
        tokens.accept("with");
        if (tokens.startsWith("(")) {
            return tokens.readParenthesizedList(this::parseOption);
        }
        List<Option> options = new ArrayList<>();
        while (!tokens.isStatementEnd(0)) {
            Identifier name = tokens.readLabel();
            tokens.accept("as");
            options.add(
                    switch (name.text()) {
                        case "csv", "binary" -> new Option(name.position(), "format", name.text());
                        case "header" -> new Option(name.position(), name.text(), "true");
                        case "force" -> throw tokens.createUnsupportedError("The option FORCE");
                        default -> new Option(name.position(), name.text(), tokens.readOptionValue());
                    });
        }
        return List.copyOf(options);
    }

    private Statement parseGrant(boolean isRevoke) {
        List<Privilege> privileges = tokens.readList(() -> {
            Identifier name = tokens.readLabel();
            tokens.accept("privileges");
            return new Privilege(name, tokens.readColumnNames());
        });
        if (!tokens.startsWith("on")
                && privileges.stream()
                        .allMatch(privilege -> privilege.columnNames().isEmpty())) {
            List<Identifier> roles = privileges.stream().map(Privilege::name).toList();
            List<Identifier> members = parseGrantees(isRevoke);
            return isRevoke ? new RevokeRole(roles, members) : new GrantRole(roles, members);
        }
        tokens.expect("on");
        GrantScope scope = requireNonNullElse(tokens.acceptConstant(GrantScope.values()), GrantScope.TABLE);
        List<QualifiedName> names = tokens.readList(tokens::readQualifiedName);
        List<Identifier> grantees = parseGrantees(isRevoke);
        return isRevoke
                ? new Revoke(privileges, scope, names, grantees, !tokens.accept("restrict") && tokens.accept("cascade"))
                : new Grant(privileges, scope, names, grantees);
    }

    private List<Identifier> parseGrantees(boolean isRevoke) {
        tokens.expect(isRevoke ? "from" : "to");
        List<Identifier> grantees = tokens.readList(tokens::readIdentifier);
        tokens.rejectUnsupported("with", "grant", "option");
        tokens.rejectUnsupported("with", "admin", "option");
        return grantees;
    }

    /** Returns the error for the next word after {@code commandName}, as in CREATE INDEX. */
    private ZaffreException createUnsupportedVariantError(String commandName) {
        return tokens.peek().kind() == Kind.WORD
                ? tokens.createUnsupportedError(
                        commandName + " " + tokens.peek().text().toUpperCase(Locale.ROOT))
                : tokens.createSyntaxError();
    }
}
