"""GW29. TX21, SQL5: writers of a range do not starve an autocommit UPDATE or DELETE of it.

One statement updates 20,000 rows, while another session inserts 100 rows a second into the same
range. The control inserts into another range of the index.
"""

import concurrent.futures
import itertools
import time

from support import run_reproduction

ROW_COUNT = 20_000


def check_promise(environment):
    gateway = environment.start_gateway()
    updater, inserter = environment.connect(gateway), environment.connect(
        environment.start_gateway())
    updater.execute("CREATE TABLE account (id int PRIMARY KEY, plan int, bonus int)",
                    "CREATE INDEX ON account (plan)")
    updater.copy_rows("account", (f"{index}\t1\t0" for index in range(ROW_COUNT)))
    plan = 2 if environment.is_control else 1
    account_ids = itertools.count(ROW_COUNT)
    start_time = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        update = executor.submit(updater.attempt, "UPDATE account SET bonus = 5 WHERE plan = 1")
        while not update.done():
            inserter.execute(f"INSERT INTO account VALUES ({next(account_ids)}, {plan}, 0)")
            time.sleep(0.01)
    return update.result().is_ok, (
        f"expected the UPDATE to succeed, got {update.result()} after "
        f"{time.monotonic() - start_time:.1f} s and {next(account_ids) - ROW_COUNT} inserts")


run_reproduction(check_promise)
