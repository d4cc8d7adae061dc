# Valid parameters and startup options were refused

An independent test of the clients left three leads.

| symptom | cause | fix |
| --- | --- | --- |
| `date_add(?, 1, t)` could not be described. Nor could `date_diff`, `date_part`, `to_date`, `ntile` or a frame offset with a parameter | A statement is described with NULL for each parameter, and only some functions that need a constant substituted a sample | All of these do |
| The PostgreSQL startup options `-e` and `-d 0` ended the connection | Only `-c` and `--` were parsed | Both are accepted. Neither can change a result, since dates must be in ISO order |
| Flight JDBC refused the 2 in `quantity * ? / ?` with 1.5 and 2, and in `left(name, quantity / ?)` | The refusal was decided without the other values, and without asking whether a fraction is valid there | It is decided at the execution, with the values |

A plain `quantity / ?` with a whole number still needs a cast. The driver sends `setInt(2)` and `setDouble(2.0)` in the same bytes, and 7
divided by them is 3 or 3.5.

**Cost.** An execution with such whole numbers is planned once more, and once for each of them; not measured. `date_add(?, 1, date)` is
described as a `DATE`, so with a unit below a day a PostgreSQL client that relies on that description gets an error.

**Tests.** `JdbcDriverTest.aUnitOfTimeCanBeAParameter` and `aWholeNumberNeedsNoCastIfTheDivisionHasOneMeaning`,
`ParameterDifferentialTest.aParameterThatMustBeConstantIsDescribed`, `PostgresClientsTest.aStartupOptionIsAppliedOrRefused`.
