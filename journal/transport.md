# Internal transport

## Problem

One connection between two nodes carries heartbeats, dashboard rows and broadcast chunks. At 100 MB/s, a message of
256 MB occupies it for 2.6 s, and a full 4 MB socket buffer for 40 ms (calculated). Nothing here was timed by itself.

## Options

| option | verdict |
| --- | --- |
| A connection for each priority | Three times the sockets at 1,000 workers, and three connections that can fail separately. |
| Priority between whole messages | An urgent message still waits for the largest one. |
| Messages cut into 128 KB frames, with a queue for each priority | Chosen. An urgent message waits for about 320 KB in the channel, plus the socket buffer. |

The socket buffer is limited to 512 KB (`transport.send_buffer`), because NIO has no `TCP_NOTSENT_LOWAT`. That caps one
connection at about 170 MB/s over a 3 ms round trip (calculated), and lower where the kernel's `wmem_max` is smaller;
0 restores the kernel's sizing for distant sites. Strict priority would starve exports, so bulk data gets one frame in
nine while interactive data is queued.

The receiver copies each byte once, into a buffer of the message's final size, because decoders need contiguous
payloads. The frame prefix has a checksum of its own, so a damaged length is rejected before anything is allocated.

Binding and accepting are separate steps. Otherwise a peer that reconnects to a restarting node could send a message
before its handler is registered, and a one-way message would be lost.
