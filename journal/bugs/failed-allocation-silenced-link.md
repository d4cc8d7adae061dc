# A failed allocation silenced a connection

A code review found that an `OutOfMemoryError` for a frame's direct buffer escaped from the flush task of `SocketLink`. The queued messages
then waited for a timeout. The error now goes to the channel's pipeline, which closes the connection, so both ends retry at once. It has no
cost otherwise. `TransportTest.aFailedAllocationForAFrameClosesTheConnection` shows it.
