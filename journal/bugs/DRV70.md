# DRV70: a refused BEGIN leaves a failed transaction block

- **Found by:** the tester of the clients (a model).
- **Symptom:** after `BEGIN ... DEFERRABLE` was refused, every statement of an asyncpg connection failed with 25P02.
- **Cause:** the session entered the block before it applied the transaction modes.
- **Fix:** it enters the block last. A `BEGIN` that fails inside a block still fails that block.
- **Cost:** none.
- **Test:** `test_refused_begin_starts_no_block`, which fails without the fix.
