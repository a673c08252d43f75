# ADM25: the memory limit ends the archive and all consumers

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** at the memory limit, one `ADD COLUMN` ended `archive` and `subscription read` with `out_of_memory`.
- **Cause:** a stored position includes the catalog, so its rows grew.
- **Fix:** a program that only reads and updates the table of the subscriptions is exempt from the limit, like a staging lease. Its rows exist from the creation on, which is not exempt.
- **Rejected:** waiting as in an outage. The position would not advance, and the subscription would expire.
- **Cost:** the limit can be exceeded by the growth of the catalog, for each subscription.
- **Test:** `adm25_*.py`.
