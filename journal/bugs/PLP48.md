# PLP48: a function that writes runs more often than in PostgreSQL (open)

- **Found by:** a tester (a model) saw it once, and the script repeats it.
- **Symptom:** a call that is both a grouping key and the argument of an aggregate runs twice for each row. A call in a view runs for the rows that `WHERE id = (SELECT 2)` omits. The results are right, but the extra writes commit.
- **Cause:** not traced.
- **Test:** `tests/reproductions/routines/plp48_writing_function_runs_too_often.py`, which is expected to fail.
