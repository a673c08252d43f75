# DOC10: an attempt restarts without priority when a key changes after its pre-read

- **Found by:** the developers (models), who recorded it in `journal/starvation.md`. A tester (a model) ran the attempts
  below.
- **Symptom:** a write could starve while other clients change the unique keys or indexed columns of its rows.
- **Suspected cause:** age orders lock conflicts, but not these restarts.
- **Status:** open. Not repeated, and there is no test. On four nodes, 64 pgbench clients changed an indexed column of 20
  rows for 7 s, while three SQL clients updated it in one row, in all rows by key, and in all rows by a range. No statement
  failed. With a unique index, at 24,600 tx/s, the longest of their statements took 27 ms. With a plain index, at 37,700
  tx/s, the range update took up to 389 ms, against 47 ms when pgbench changed a column without an index at 15,400 tx/s.
  Each case ran once. Programs of the library were not tried.
- **Build:** the figures are from c2b5e71, on a busy machine.
