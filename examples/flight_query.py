#!/usr/bin/env python3
"""Streams a result as Arrow batches with pyarrow. Usage: flight_query.py [grpc://HOST:PORT]"""

import os
import sys

from pyarrow import flight

COMMAND_TYPE_URL = b"type.googleapis.com/arrow.flight.protocol.sql.CommandStatementQuery"
# With pings, a call fails instead of waiting forever if the coordinator's host stops responding.
KEEPALIVE_OPTIONS = [
    ("grpc.keepalive_time_ms", 10_000),
    ("grpc.keepalive_timeout_ms", 20_000),
    ("grpc.http2.ping_timeout_ms", 20_000),
    ("grpc.http2.max_pings_without_data", 0),
]


def encode_field(number, value):
    """Encodes a length-delimited Protocol Buffers field, because pyarrow.flight has no Flight SQL layer."""
    length, header = len(value), bytearray([number << 3 | 2])
    while length > 127:
        header.append(length & 127 | 128)
        length >>= 7
    return bytes(header) + bytes([length]) + value


def read_batches(client, sql, batch_row_count):
    headers = [(b"zaffre-batch-rows", b"%d" % batch_row_count)]
    if token := os.environ.get("ZAFFRE_TOKEN"):
        headers.append((b"authorization", f"Bearer {token}".encode()))
    options = flight.FlightCallOptions(headers=headers)
    command = encode_field(1, COMMAND_TYPE_URL) + encode_field(2, encode_field(1, sql.encode()))
    info = client.get_flight_info(flight.FlightDescriptor.for_command(command), options)
    return (chunk.data for chunk in client.do_get(info.endpoints[0].ticket, options))


if __name__ == "__main__":
    url = sys.argv[1] if len(sys.argv) > 1 else "grpc://127.0.0.1:8480"
    with flight.connect(url, generic_options=KEEPALIVE_OPTIONS) as connection:
        statement = "SELECT store_id, region FROM store WHERE store_id < 5 ORDER BY 1"
        print("store_id,region")
        for batch in read_batches(connection, statement, batch_row_count=2):
            for row in batch.to_pylist():
                print("{store_id},{region}".format(**row))
