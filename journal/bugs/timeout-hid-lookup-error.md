# A timeout hid the lookup store's error

**Found by** CI: `RedisSourceTest.aDemotedPrimaryIsNotReadUntilItIsPromoted` once got "no response" instead of "the server is a replica".

**Cause.** A call reported only its last attempt's error. The backoff is random, so that attempt can start just before the deadline and time out.

**Fix.** The message also has the last error that was not a timeout. The failing test is unchanged.

**Cost.** None known.

**Test.** `RetryingCallTest`.
