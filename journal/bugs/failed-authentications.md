# Nothing limited failed authentications

A review of the limits found that a client could guess tokens as fast as it could send requests, because no failure was counted.

`FailureLimiter` now allows an address 100 different unknown tokens in 10 s, over all protocols. Beyond that, a right token must be refused
like a wrong one, or guessing would go on. Delaying failures would not help against parallel connections. To spare clients that share a
proxy, a repeated wrong token counts once, and users who have already authenticated from the address are exempt.

The cost is that a guesser makes new users of its own address `BUSY`, and can still guess the tokens of that address's known users.

Tests: `FailureLimiterTest`, `TokenGuessingTest`.
