"""Clients of the three protocols behind one interface. None repeats a request, so the history has every error."""
import http.client
import json
import re
import select
import ssl
from pathlib import Path
from typing import Any, Protocol

import psycopg
import pyarrow
from pyarrow import flight

TIMEOUT_SECONDS = 60
FLIGHT_TYPE_PREFIX = b"type.googleapis.com/arrow.flight.protocol.sql."
Rows = list[list[Any]]


class StatementError(Exception):
    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}"[:300])
        self.code = code


class SqlClient(Protocol):
    def run_query(self, sql: str) -> Rows: ...

    def run_write(self, sql: str) -> None: ...


def convert_error(message: str) -> StatementError:
    """The server's messages start with an error code, after the prefix that pyarrow adds."""
    match = re.search(r"(?:^|with message: |FATAL: +)(?!FATAL)([A-Z][A-Z_]{3,}): ", message)
    return StatementError(match[1] if match else "CONNECTION_FAILED", message)


class HttpClient:
    def __init__(self, host: str, token: str, ca_file: Path, uses_views: bool = True) -> None:
        self.connection = http.client.HTTPSConnection(
            host, 8470, timeout=TIMEOUT_SECONDS, context=ssl.create_default_context(cafile=ca_file)
        )
        self.headers = {"Authorization": f"Bearer {token}"}
        self.settings = {"use_materialized_views": "on" if uses_views else "off"}

    def send_request(self, method: str, path: str, body: dict[str, Any] | None = None) -> dict[str, Any]:
        try:
            self.connection.request(method, "/v1/queries" + path, body and json.dumps(body), self.headers)
            response = json.loads(self.connection.getresponse().read() or "{}")
        except (OSError, http.client.HTTPException) as error:
            raise StatementError("CONNECTION_FAILED", repr(error)) from error
        finally:
            self.connection.close()
        if response.get("error"):
            raise StatementError(response["error"]["code"], response["error"]["message"])
        return response

    def run_query(self, sql: str) -> Rows:
        body = {"sql": sql, "limit": 100_000, "wait": f"{TIMEOUT_SECONDS - 1}s", "settings": self.settings}
        response = self.send_request("POST", "", body)
        try:
            self.send_request("DELETE", "/" + response["query_id"])
        except StatementError:
            pass
        if not response.get("page", {}).get("end_of_results"):
            raise StatementError("CLIENT_TIMEOUT", f"No complete page in state {response['state']}")
        return response["page"]["rows"]

    def run_write(self, sql: str) -> None:
        self.run_query(sql)


def encode_field(number: int, value: bytes) -> bytes:
    length, header = len(value), bytearray([number << 3 | 2])
    while length > 127:
        header.append(length & 127 | 128)
        length >>= 7
    return bytes(header) + bytes([length]) + value


def split_field(message: bytes) -> tuple[bytes, bytes]:
    """Returns the first length-delimited Protocol Buffers field of `message`, and the remainder."""
    length, index = 0, 1
    while True:
        length |= (message[index] & 127) << 7 * (index - 1)
        index += 1
        if message[index - 1] < 128:
            return message[index : index + length], message[index + length :]


def encode_command(name: bytes, first_field: bytes) -> bytes:
    return encode_field(1, FLIGHT_TYPE_PREFIX + name) + encode_field(2, encode_field(1, first_field))


class FlightClient:
    """With `is_prepared`, it prepares each query once and keeps the handle."""

    def __init__(self, host: str, token: str, ca_file: Path, is_prepared: bool = False) -> None:
        self.client = flight.connect(
            f"grpc+tls://{host}:8490", tls_root_certs=ca_file.read_bytes(),
            generic_options=[("grpc.max_reconnect_backoff_ms", 500), ("grpc.enable_http_proxy", 0)],
        )
        headers = [(b"authorization", f"Bearer {token}".encode())]
        self.options = flight.FlightCallOptions(headers=headers, timeout=TIMEOUT_SECONDS)
        self.is_prepared = is_prepared
        self.handles_by_sql: dict[str, bytes] = {}

    def create_command(self, sql: str) -> bytes:
        if not self.is_prepared:
            return encode_command(b"CommandStatementQuery", sql.encode())
        if sql not in self.handles_by_sql:
            request = encode_command(b"ActionCreatePreparedStatementRequest", sql.encode())
            [result] = self.client.do_action(flight.Action("CreatePreparedStatement", request), self.options)
            packed_result = split_field(result.body.to_pybytes())[1]
            self.handles_by_sql[sql] = split_field(split_field(packed_result)[0])[0]
        return encode_command(b"CommandPreparedStatementQuery", self.handles_by_sql[sql])

    def run_command(self, command: bytes) -> Rows:
        info = self.client.get_flight_info(flight.FlightDescriptor.for_command(command), self.options)
        table = self.client.do_get(info.endpoints[0].ticket, self.options).read_all()
        return [list(row) for row in zip(*(column.to_pylist() for column in table.columns))]

    def run_query(self, sql: str) -> Rows:
        try:
            return self.run_command(self.create_command(sql))
        except (flight.FlightError, pyarrow.ArrowException, OSError) as error:
            raise convert_error(str(error).split(". gRPC client debug")[0]) from error

    def run_write(self, sql: str) -> None:
        descriptor = flight.FlightDescriptor.for_command(encode_command(b"CommandStatementUpdate", sql.encode()))
        try:
            writer, reader = self.client.do_put(descriptor, pyarrow.schema([]), self.options)
            writer.done_writing()
            result = reader.read()
            writer.close()
        except (flight.FlightError, pyarrow.ArrowException, OSError) as error:
            raise convert_error(str(error).split(". gRPC client debug")[0]) from error
        if result is None:
            raise StatementError("CONNECTION_FAILED", "DoPut ended without a result")


class PostgresClient:
    """With `is_prepared`, queries are named statements that run in one transaction until one fails."""

    def __init__(self, host: str, token: str, ca_file: Path, is_prepared: bool = False) -> None:
        self.parameters = {
            "host": host, "port": 8470, "user": "zaffre", "password": token, "sslmode": "verify-full",
            "sslrootcert": str(ca_file), "connect_timeout": TIMEOUT_SECONDS, "gssencmode": "disable",
        }
        self.is_prepared = is_prepared
        self.connection: psycopg.Connection[Any] | None = None

    def run_query(self, sql: str) -> Rows:
        try:
            if self.connection is None or self.connection.closed or self.has_idle_disconnection():
                self.connection = psycopg.connect(autocommit=not self.is_prepared, **self.parameters)
            cursor = self.connection.execute(sql.encode(), prepare=self.is_prepared)
            return [list(row) for row in cursor] if cursor.description else []
        except psycopg.Error as error:
            self.abort_transaction()
            raise convert_error(str(error)) from error

    def has_idle_disconnection(self) -> bool:
        """A failed block of `BEGIN` must not continue on another connection."""
        is_in_block = not self.is_prepared and self.connection.info.transaction_status != psycopg.pq.TransactionStatus.IDLE
        poller = select.poll()
        poller.register(self.connection.fileno(), select.POLLRDHUP)
        return not is_in_block and bool(poller.poll(0))

    def abort_transaction(self) -> None:
        if self.connection is not None:
            try:
                self.connection.rollback()
            except psycopg.Error:
                self.connection.close()

    def run_write(self, sql: str) -> None:
        self.run_query(sql)
