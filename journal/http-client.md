# The HTTP client of the shell and the load generator

## Problem

The load generator keeps about 600 queries open and reads exports at more than 1 GB/s. If its HTTP client is slow, the
benchmarks measure the client.

## Options

A Netty server returned a fixed buffer over loopback. Each client ran on virtual threads and discarded the body through
a 128 KB array. One 1.2 s run each, after a warm-up run, in a JVM sized for 6 cores on a shared 32-core machine, so
only large differences mean anything.

| client | 1 client, 64 KB pages | 1 client, 8 MB pages | 600 clients, 64 KB pages |
| --- | --- | --- | --- |
| `java.net.http.HttpClient` | 1,150 requests/s | 0.23 GB/s | 10,000 requests/s |
| `HttpURLConnection` | 2,800 requests/s | 1.8 GB/s | 82,000 requests/s |
| Apache HttpClient 5, minimal blocking client | 4,600 requests/s | 1.6 GB/s | 70,000 requests/s |

## Choice

Apache HttpClient 5. It is about as fast as `HttpURLConnection`, and Calcite already brings it. `HttpURLConnection`
sizes its keep-alive pool, and decides whether to repeat a POST silently, by system properties, which a library should
not set. A client of our own on a `SocketChannel` with direct buffers would save one copy; it was not built.

A page is decoded from the response stream, so it is never assembled in one array. A decoder has no side effects, which
makes it safe to repeat a fetch that broke halfway.
