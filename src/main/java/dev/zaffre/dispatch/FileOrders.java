package dev.zaffre.dispatch;

import dev.zaffre.broadcast.ImageDescriptor;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.transport.RequestType;
import java.util.List;

/**
 * Tells a worker which of its files are sorted by the columns of a dimension. The other requested files are not.
 *
 * @param deferredFileIds the files to request again, because they are uncommitted or their image is unavailable
 */
public record FileOrders(List<Group> groups, List<Long> deferredFileIds) {
    public static final RequestType<Request, FileOrders> LIST_FILE_ORDERS =
            new RequestType<>("dispatch.list_file_orders", Request.class, FileOrders.class);

    public record Request(List<Long> fileIds) {}

    /** The files of one table. {@code join} follows a scan of its keys, and emits the dimension's columns of the order. */
    public record Group(PlanNode join, ImageDescriptor image, List<Long> fileIds) {}
}
