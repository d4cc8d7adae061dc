# Rewriting a long catalog query allocated too much

`PostgresFuzzTest` with `-Dfuzz.scale=30 -Dfuzz.seed=2` found that a catalog query with 16,000 parameters allocated 85 MB.

The lexer compiled a pattern for each parameter, the rewriter had no bound on its tokens, and many `ORDER` words after a `UNION` took
quadratic time. The lexer now parses the number directly, the trailing clause is scanned once, and a catalog query has at most 30,000
tokens. A longer one is refused.

Test: `PostgresFuzzTest.aCatalogQueryWithTooManyTokensIsRefused`.
