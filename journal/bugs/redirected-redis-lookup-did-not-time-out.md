# A lookup that was redirected to a silent Redis node did not time out

An independent test of [the fix for slow links](slow-redis-link-failed-lookups.md) paused the target of a slot migration while another client read
from its source. A query of six keys, of which a middle one had moved, was still running after 60 s.

**Cause.** A pipeline counted as answered once its last command was. After that, each reply of the source extended the read's deadline.

**Fix.** A pipeline is awaited until all its commands have ended. The query fails with `LOOKUP_FAILED` after 23 s.

**Cost.** One more future for each command; not measured separately.

**Test.** `RedisPipelineTest.repliesOfOnePrimaryDoNotHideTheSilenceOfARedirectionTarget`.
