"""USE1: with tessdb.wait_for_durability, a call that finds its work done waits until that is
durable.

An idempotent top-up is repeated in a transaction block (the default of psycopg) while its first
attempt still waits for durability. The power fails after the COMMIT has returned. The epoch
interval only makes the timing reliable. Control: the same call in autocommit mode.
"""

from reproductions.applications.support import repeat_top_up_before_power_loss
from reproductions.common import require, run_reproduction

FUNCTION_BODY = """
  IF EXISTS (SELECT 1 FROM payment WHERE account_id = p_id AND request = p_request) THEN
    RETURN 'already paid';
  END IF;
  INSERT INTO payment VALUES (p_id, p_request, p_amount);
  UPDATE account SET balance = balance + p_amount WHERE id = p_id;
  RETURN 'paid';"""


def check_promise(directory, is_control):
    result, duration, balance = repeat_top_up_before_power_loss(
        directory, FUNCTION_BODY, not is_control, {"durability.epoch_interval": "300ms"})
    require(result == "already paid", f"the repeated call returned {result!r}")
    return balance == 25, (
        f"the repeated call committed with {result!r} after {duration * 1000:.0f} ms; "
        f"expected the balance 25 after a power loss, got {balance}")


run_reproduction(check_promise)
