# Values in CSV files

The tests of 0.2.0 compared only an export with its own import. They missed that the import dropped a row of nulls
and removed another program's apostrophe, and that other readers got a local timestamp as UTC, the `real` 0.1 as
0.10000000149011612, and phone numbers with an apostrophe. `test_csv_exchange.py` now reads an export of each type with
the import, the gateway's `COPY` and PostgreSQL's. Writing it found two more faults: the unquoted text `\.` ends a
`COPY`, and parsing the shortest form of a `real` as a double rounds twice, which changes 7.038531e-26.

## Rows of nulls

Spreadsheets write an empty row as `,,`, and so does an export for a row of nulls. No other form is possible: `COPY`
rejects `""` for a number. Such a line is now a row whenever the columns allow it. In a table with a key it cannot be
one, so it is still skipped.

## Formulas

No spelling makes a spreadsheet keep `=1` as text while `COPY` reads `=1`. So a formula needs a guard, and the import
must tell that guard from a value that starts with an apostrophe.

| Option | Why not, or why |
|---|---|
| No guard by default | A user's text runs in the operator's spreadsheet |
| The import removes guards only with an option | The default round trip changes values |
| A marker line or column | Other readers see it as data |
| Unusual quoting of the field or the header | `FORCE_QUOTE` and `QUOTE_ALL` write the same, and `'=SUM(1,2)` always has quotes |
| An apostrophe and U+2060 | Invisible wherever it is stored, and garbled in a spreadsheet that assumes another encoding |
| **An apostrophe and a tab** | ASCII, and it survives a spreadsheet. Only a foreign value that starts with exactly this pair and a formula is changed |

Less text is guarded now. A signed number that another operand follows without an operator, as in `+49 151 1234`, is
no formula in any grammar. That was derived from the grammars and not tried in a spreadsheet, so text with a
possible function call or external reference is guarded regardless. `+49-151` is a subtraction and stays guarded.

## Spaces

0.4.0 removed the spaces around every unquoted field, so the output of `COPY TO` lost those of `' s3cret'`, and `' '` became null.
A person's `1, alice` and COPY's `1, alice` are the same bytes.

| Option | Why not, or why |
|---|---|
| Always keep them | A file with a space after each comma gets wrong keys |
| Refuse each such value | COPY's output no longer loads, and it is the more important source |
| **Keep them unless the header or the line has a space that COPY cannot have written** | Exact for COPY, and for a spreadsheet's cells. A padded file nearly always pads its header. The rest keeps its spaces, with a note |

Two twins were found by reading. COPY's text format with a header passed as CSV with tabs, with `\N` as text; it now has a reader, which
the gateway shares, and its escapes are refused without `--format`. An unquoted value with a formula guard cannot be the export's, and is kept.
A quoted one remains ambiguous, so the import counts it and has an option.
