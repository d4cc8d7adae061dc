# A case-insensitive regular expression never ended

**Found by** an independent review of the libraries' behavior: `name ~* '^[a-zÀ-ỹ ]+$'` kept every worker thread until a restart.

**Cause.** RE2/J 1.8 enumerates a letter's cases by following mappings until it is back at that letter. Its table predates Unicode 9, and it
takes the remaining mappings from the JDK. U+1C80 to U+1C88 map to ordinary Cyrillic letters, which never map back.

**Fix.** `PatternSyntax` makes those nine letters map to themselves in the library's table, and every pattern is compiled through it, those of
Flight SQL metadata included. The table is not public, so the class is in the library's package. Rewriting ranges around those letters was
rejected, because it needs a second parser of the syntax.

**Cost.** The nine letters match only themselves. An upgrade of RE2/J can break the compilation of that class.

**Test.** `ExpressionLimitsIT.ordinaryExpressionsGiveTheirRows`, which also folds every code point above ASCII.
