"""TXN28: nextval in a function must obey an acknowledged CREATE SEQUENCE (SQL20, SEQ1).

The sequence is dropped and created again with a higher START through one gateway. The next call
through another gateway must return at least that START. Control: the call comes 2 s later.
"""

import time

from reproductions.common import run_reproduction, start_cluster
from reproductions.transactions.support import Gateway

TRIAL_COUNT = 5


def check_promise(directory, is_control):
    wrong_values = {}
    with start_cluster(directory) as cluster:
        application, administrator = Gateway(cluster).connect(), Gateway(cluster).connect()
        administrator.execute(
            "CREATE SEQUENCE invoice_number START 1000",
            "CREATE FUNCTION next_invoice() RETURNS bigint LANGUAGE plpgsql AS "
            "$$ BEGIN RETURN nextval('invoice_number'); END $$")
        for start in range(2000, 2000 + 1000 * TRIAL_COUNT, 1000):
            application.execute("SELECT next_invoice()", "SELECT next_invoice()")
            administrator.execute("DROP SEQUENCE invoice_number",
                                  f"CREATE SEQUENCE invoice_number START {start}")
            time.sleep(2 if is_control else 0)
            if (value := application.query_integer("SELECT next_invoice()")) < start:
                wrong_values[start] = value
    return not wrong_values, (f"expected 0 of {TRIAL_COUNT} values below START, got "
                              f"{len(wrong_values)} (START: value) {wrong_values}")


run_reproduction(check_promise)
