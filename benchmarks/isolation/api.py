"""A minimal client of the HTTP API, with one connection for each request."""
import contextlib
import http.client
import json
import socket

TIMEOUT_SECONDS = 60


class Client:
    def __init__(self, address, token):
        self.address = address
        self.token = token

    def send_request(self, method, path, body=None):
        """Returns the JSON response. A failed connection gives an error whose code is the exception's name."""
        with contextlib.closing(http.client.HTTPConnection(*self.address, timeout=TIMEOUT_SECONDS)) as connection:
            try:
                connection.request(method, path, body and json.dumps(body), {"Authorization": f"Bearer {self.token}"})
                return json.loads(connection.getresponse().read() or "{}")
            except (OSError, http.client.HTTPException) as error:
                return {"error": {"code": type(error).__name__}}

    def submit_query(self, sql, **properties):
        return self.send_request("POST", "/v1/queries", {"sql": sql, **properties})

    def delete_query(self, response):
        if "query_id" in response:
            self.send_request("DELETE", "/v1/queries/" + response["query_id"])

    def delete_all_queries(self):
        while queries := self.send_request("GET", "/v1/queries?limit=500")["queries"]:
            for query in queries:
                self.delete_query(query)

    def open_socket(self, request_line=None, body=b"", content_length=0):
        """Opens a connection with a small receive buffer, sends the request if there is one, and reads nothing."""
        connection = socket.socket()
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        connection.settimeout(TIMEOUT_SECONDS)
        connection.connect(self.address)
        if request_line:
            head = f"{request_line} HTTP/1.1\r\nAuthorization: Bearer {self.token}\r\nContent-Length: {content_length}\r\n\r\n"
            with contextlib.suppress(ConnectionError):
                connection.sendall(head.encode() + body)
        return connection
