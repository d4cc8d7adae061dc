# A restarted node lacked the secret, and `cluster.json` became readable

**Found.** An independent test of the operator's tools noted both while reading the code: `restart-node` in a shell without
`ZAFFRE_SECRET` started a node that required no secret, and `bench` rewrote `cluster.json` with the user's umask.

**Cause.** Nodes inherit the secret from the launcher's environment, and nothing recorded that there was one. The file's mode came
from the umask, which `bin/zaffre` sets only for nodes and `cluster`.

**Fix.** `cluster start` creates the empty file `requires-secret`, and each command that launches a node checks for it before it
stops one. `cluster.json` is created with mode 600. A umask for `bench` would also have hidden its reports and change files.

**Cost.** A cluster has the check from its next `cluster start`.

**Tests.** `ClusterRefusalIT` and `StateDirectoryTest.theStateFileIsPrivateWhateverTheUmask`.
