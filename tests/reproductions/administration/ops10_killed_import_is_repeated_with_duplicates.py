"""OPS10: repeating an import that did not exit with code 0 stores each row once.

The table has generated keys. The import is killed after its summary, while it waits for the
deletion of its records to become durable. Control: it is killed before its summary, while it waits
for its rows to become durable.
"""

import signal
import time

from harness.waiting import wait_until
from reproductions.administration.support import BackgroundTool, Gateway, run_tool, start_cluster
from reproductions.common import require, run_reproduction

SUMMARY = "2 rows written"


def check_promise(directory, is_control):
    with start_cluster(directory, settings={"durability.epoch_interval": "400ms"}) as cluster:
        connection = Gateway(cluster).connect()
        connection.execute("CREATE TABLE payment (amount int)")
        path = directory / "payments.csv"
        path.write_text("amount\n10\n20\n")

        def list_amounts():
            return sorted(amount for amount, in connection.execute("SELECT amount FROM payment"))

        command = BackgroundTool(cluster, "import", "import", "payment", path)
        if is_control:
            wait_until(list_amounts, "the imported rows", 30)
        else:
            command.wait_for_message(SUMMARY)
            time.sleep(0.1)  # The deletion commits meanwhile.
        require(command.stop(signal.SIGKILL) == -signal.SIGKILL, "the import had exited")
        require((SUMMARY in command.read_log()) != is_control, "the kill came after the summary")
        run_tool(cluster, "import", "payment", path)
        amounts = list_amounts()
    return amounts == [10, 20], f"expected the amounts [10, 20]; got {amounts}"


run_reproduction(check_promise)
