# What the code assumes about its libraries

These assumptions would cause a wrong answer, a leak or a hang if they were false. Each was compared with the named
source. Class names refer to the source jars of the versions in `pom.xml`.

## False, and fixed

| assumption | source | now |
| --- | --- | --- |
| Flight's message size limit bounds what a request allocates | `ArrowMessage.frame` allocates each stated length, and `VectorLoader` each stated count. With the old code the new tests threw `OutOfMemoryError` | `ParameterUpload` takes `DoPut` with protobuf's own parser, `ArrowRowDecoder` reads the one row, and `DoExchange` is not served |
| A `DoPut` thread ends with its call | `FlightStream.getDescriptor` waits for a future that neither an error nor the end of the call completes. After such calls the old test cluster hung while it closed | No thread waits |
| A cancellation contains only a ticket | `FlightInfo` parses the schema that the client sends back, and allocates its stated length | `CancelActions` removes it |
| Parquet's Thrift reader is bounded by its input | `Util` allows 100 MB for any length; skipping unknown fields overflowed the stack | `ThriftReader` |
| trino-parquet checks lengths before it allocates | `PlainByteArrayDecoders`, `DeltaBinaryPackedDecoders`, `DeltaByteArrayDecoders` | `PlainBinaryDecoder`, `DeltaEncodings` |
| `min_value` and `max_value` are always in the order of the type | `parquet.thrift`: a reader ignores them for a `ColumnOrder` that it does not know | Ignored |
| So are they in a file without `column_orders` | `parquet.thrift` calls them undefined. With "a" and "é" in signed order, `name = 'a'` counted 0 rows | Only the deprecated bounds count. Trino is the exception: it omits the list, and `ParquetMetadataConverter.toParquetStatistics` writes only the type's order |

Formats 1 and 2 stored such bounds without their origin. Dropping every stored bound would have left those tables unpruned
until their next replacement, and a manifest lacks the physical types that would limit the loss to strings and unsigned
integers. So format 3 has the same records, older ones are decoded without statistics, and the nodes read the footers again.

## True

| library | assumption | source |
| --- | --- | --- |
| Parquet | The deprecated `min` and `max` are in signed order, so strings, unsigned integers and binary decimals cannot use them | `parquet.thrift` |
| | Strings are ordered by unsigned bytes, and decimals by value | The same |
| | Bounds leave out NaN, a NaN bound is void, and a zero bound may have either sign. We keep only the minimum, and compare zeros as equal | The same |
| | INT96 bounds in `TYPE_ORDER` are void; its last four bytes are the day | The same |
| Arrow | Metadata and bodies are padded to 8 bytes; 64 is only recommended | `Columnar.rst` |
| | Padding and the values of NULL rows are unspecified, a NULL string may have bytes, and a column without NULLs needs no bitmap | The same |
| | A view holds up to 12 bytes inline, and otherwise a buffer index and an offset | The same |
| Flight | A zero-copy batch is retained until gRPC releases it, and `putNext` never waits on a server | `ArrowMessage`, `FlightService.GetListener` |
| | A cancel handler that is set during `getStream` is not missed. A listener is not thread-safe, and `ResultStream` never overlaps its steps | `GetListener`, `ServerCallStreamObserver`, `StreamObserver` |
| Flight SQL | A client uses the handle that `DoPut` returns | docs.rs, `arrow_flight::sql::DoPutPreparedStatementResult` |
| Netty | A buffer that wraps our memory does not free it | `UnpooledDirectByteBuf` |
| | A void promise reports a failed write to the pipeline | `ChannelOutboundInvoker` |
| Calcite | Our settings keep a subquery's sort and every aggregate, and simplify nothing | `RelBuilder.Config`, `SqlToRelConverter.Config` |
| | Threads may read one cached tree: nodes hash by identity, a row type that is derived twice is equal, and we use no metadata query | `AbstractRelNode` |
| Redis | `HMGET` answers in field order, and with all nulls for a missing hash | redis.io and valkey.io, `HMGET` |
| | Lettuce keeps the nulls within an array | `ValueListOutput` |

## Kept without a guarantee

- A Parquet string is not checked to be UTF-8. The kernels stay within bounds and JSON replaces bad bytes, but an Arrow
  page passes them on.
- A stored decimal is assumed to fit its declared precision.
- gRPC keeps the last of two services with one name; its Javadoc does not say so. `FlightSqlTest` fails otherwise.
- `ByteBuf.nioBuffer` may copy. `FrameCursor` takes its address, which is valid because every received payload is one
  pooled direct buffer.
- `HGETALL`, cluster redirection and error prefixes are covered by `RedisSourceTest` against a real server, not by a document.
