# ADM27: a scan filter does not undo a doubled apostrophe (open)

- **Found by:** a tester (a model) saw it once, and the script repeats it.
- **Symptom:** `scan --where "name='O''Brien'"` exits with code 0 and omits the row of O'Brien.
- **Cause:** not traced.
- **Test:** `tests/reproductions/administration/adm27_scan_filter_keeps_doubled_apostrophe.py`, which is expected to fail.
