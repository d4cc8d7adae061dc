package dev.zaffre.coordinator.query;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.access.User;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.sql.SqlStatement;
import dev.zaffre.sql.StatementDescription;
import dev.zaffre.table.transaction.UploadTarget;
import java.util.List;

/** What a client can learn without running a query. Thread-safe. */
public interface QueryCatalog {
    List<TableSchema> listTables(User user);

    /** Returns objects that stay the same instances while the catalog of {@code statement}, with its own writes, is unchanged. */
    List<Object> readVersions(SqlStatement statement);

    /** Plans {@code statement}, which may omit its values, or throws a ZaffreException. It belongs on a planning thread. */
    StatementDescription describeStatement(User user, SqlStatement statement);

    /** Binds a COPY FROM STDIN, or throws a ZaffreException. It belongs on a planning thread. */
    default UploadTarget bindUpload(User user, SqlStatement statement) {
        throw new ZaffreException(ErrorCode.UNSUPPORTED, "COPY FROM statements are not supported by this interface");
    }
}
