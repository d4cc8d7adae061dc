# CSV inference refuses instead of guessing

**Problem.** The header inference had English word lists, patterns of percentiles and powers of two, and six bug entries. It still dropped
`Suriname,Paramaribo` (which ends in "name") and loaded the header `Depot,17,23,42`. A line of only delimiters was skipped, and
`1.234` was taken for a fraction. A model-run review reproduced each.

| question | options | choice |
| --- | --- | --- |
| Whether the first line is a header | Longer word lists; by type alone, as DuckDB does; always an option | By type, by the table's names, or by lower-case identifiers. No list of words can be complete, and each error loses a row |
| Lower-case identifiers above the same, as in `apple`, `pear`, `plum` | A header; refuse | Refuse, if over 1% of the rows have that form too. The first limit was half, which [dropped rows](bugs/csv-identifier-taken-for-header.md). `name,role` above `al,member` therefore needs the option |
| Whether the first line is a row | Whenever its types match; never without the option; when it cannot be a header | The third. Names that are numbers or dates form one series, so `1,Alice,30` is a row, whereas `Al,1990` has the form of `Country,2024`. Refusing all would refuse every dump without a header, though few are ambiguous |
| A line of only delimiters | Skip and print it; load NULLs; refuse | Refuse. A spreadsheet's empty row and a database's row of NULLs have the same bytes, also at the end of a file, where `ORDER BY` puts NULLs |
| `1.234` in a file with commas as delimiters | A fraction; refuse | Refuse, unless another value or column shows the separator. Spreadsheets in a German locale write such files too. An export is known to have decimal points |
| Parts of a split file | Apply the first header to all; refuse | Refuse, unless the columns agree. Files are described independently on several nodes, and a repeated append does not read the first part at all |

**Cost.** `Name,City` above text, a list of ids, a sheet with empty rows and a column of only `1.799`-like prices each need one option,
which the error names.
