# GW170: function calls in transaction blocks can fail to commit (open, no test)

- **Found by:** the cases with blocks of `benchmarks.functions`, with 64 connections and no retries. Three transactions failed in 2 s.
- **Symptom:** pgbench counted them as failed, which it does only for serialization failures and deadlocks. PostgreSQL had none.
- **Cause:** not traced. `terminate` updates rows without `FOR UPDATE`, and a block validates those at its commit.
