# A restarted node found its port taken

**Found by** a 45-minute soak. After nine minutes a coordinator could not restart because its port was in use. It stayed down, and the run
had 38,641 violations. No row was wrong.

**Cause.** `--port 0` chose ports below 32768, and assumed that outgoing connections use only those above. That machine's ephemeral range
began at 16384.

**Fix.** `Ports` reads the kernel's range, and takes ports inside it only if no other is free.

**Cost.** None known. A port that the operator chooses inside the range can still be taken.

**Test.** `PortsTest`.
