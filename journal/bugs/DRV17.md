# DRV17: bulk inserts leave a pgx connection unable to prepare statements

- **Found by:** the driver tester (a model).
- **Symptom:** after 198 large inserts, every new statement failed with 54000.
- **Cause:** statements kept their plans, and the last accepted one took the session past its limit.
- **Fix:** `StatementStore` drops the least recently used trees and plans beyond 64 MiB, and rebuilds them from the
  text. It counts the new statement, and reserves room for 512 small ones.
- **Twins:** portals have their own limit.
- **Cost:** an evicted statement is parsed and planned again.
- **Test:** the two tests of prepared statements in `tests/gateway/test_session_memory.py`, which fail with 0.3.0.
