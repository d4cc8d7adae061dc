# PostgreSQL protocol

Dashboard tools have PostgreSQL drivers, and few have one for Flight SQL.

## The port

A new default port fails the second of two coordinators on one host, whose commands do not name it. The next port after
a node's own belongs to the next node in `bin/retail-cluster`. A free port changes at each start, and an opt-in port hides the
feature. A PostgreSQL client's first byte is 0, which begins neither HTTP nor TLS, so the protocol shares the HTTP port, and
with it the TLS identity and `ConnectionLimiter`. The cost: no HTTP proxy in front, and no `sslnegotiation=direct`.

## Threads

The extended protocol is sequential, with waits for the planner, the spool and the socket. A session therefore runs as blocking
code on a pooled thread, which it holds only while it has messages. Idle connections and open cursors hold none. The step
machine of Flight's streams would also free the threads of waiting and stalled clients, and share encoding between users by
weight; it was not built. Admission bounds the threads, since each long wait has an open query.

## The catalog

Matching each client's queries by text breaks with each release of a client. Instead, catalog relations and functions expand to SQL
over `VALUES`, and the ordinary planner runs the result. The queries for indexes, constraints and policies use arrays, which
the planner lacks, but each inner-joins a relation that is always empty, so `EmptySelects` reduces it to its column names. With
these two rules, debugged against SQLAlchemy 2.1, reflection in 1.4 and 2.0 worked without a change.

## What the clients showed

- pgjdbc sends a timestamp as untyped text with the JVM's offset. PostgreSQL ignores that offset and Zaffre's SQL applies it, which
  would shift every filter. Such a parameter is first described, to learn its type.
- SQLAlchemy with psycopg writes `LIMIT $1::INTEGER`, and psycopg can bind a list only as `= ANY($1)`. Both are rewritten.
- In fuzzing, 131 KB of tiny statements allocated 73 MB, so a message has at most 1,000 statements. Random token sequences found
  one index error that byte mutations missed. A longer run found [another large allocation](bugs/catalog-query-allocation.md).

## Measurements

One coordinator and two workers with 2 GB each, 20M sales, on a host that other builds loaded fully.

| measure | result |
| --- | --- |
| Median of a small aggregation, psycopg against HTTP alternately, 4 rounds of 1,500 while warming up | 6.70 / 7.01, 5.92 / 6.03, 3.56 / 3.66, 3.26 / 3.23 ms |
| E1 with 10.7M rows to a client that discards the bytes, 4 runs each | Text 2.6 to 3.7M rows/s, binary 3.0 to 4.5M, CSV 2.6 to 2.9M |
| The coordinator's CPU time in those runs | 360 to 490 ns for each row |
| `FETCH 1000` of E1 with psycopg | 0.8 to 0.9 ms |
| 100 clients that stop reading | 16 MB of `http.buffer_limit`, all freed when they disconnect |
