package dev.zaffre.transport;

import dev.zaffre.common.Node;
import java.lang.reflect.Constructor;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.assertj.core.util.introspection.FieldSupport;

/** Injects faults into the requests of one type that a running node handles. */
public final class RequestInterceptor {
    private RequestInterceptor() {}

    @SuppressWarnings("unchecked")
    public static <H, R> void wrapHandler(
            Node node, RequestType<H, R> type, UnaryOperator<RequestHandler<H, R>> wrapper)
            throws ReflectiveOperationException {
        Map<String, Object> routes =
                FieldSupport.EXTRACTION.fieldValue("transport.dispatcher.requestRoutes", Map.class, node);
        Object route = Objects.requireNonNull(routes.get(type.name()));
        RequestHandler<H, R> handler = FieldSupport.EXTRACTION.fieldValue("handler", RequestHandler.class, route);
        Constructor<?> constructor = route.getClass().getDeclaredConstructor(RequestType.class, RequestHandler.class);
        constructor.setAccessible(true);
        routes.put(type.name(), constructor.newInstance(type, wrapper.apply(handler)));
    }
}
