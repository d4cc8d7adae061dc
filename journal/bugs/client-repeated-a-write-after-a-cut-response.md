# The Java client and the shell applied a write twice after a truncated response

**Found by** independent testing of the clients (model-run). With a response that ended within its headers, the `INSERT` went to the
next coordinator. A proxy's 502 made a committed write `INTERNAL_ERROR`.

**Cause.** The response was validated outside the method that turns a write's failures into `COMMIT_UNKNOWN`, and a proxy's error
looked like one of the API.

**Fix.** The validation is part of reading the response. An error without the API's code is a `GatewayException`, which is
`COMMIT_UNKNOWN` for a write, at its submission and at its fetch.

**Test.** `LostWriteResponseTest`.
