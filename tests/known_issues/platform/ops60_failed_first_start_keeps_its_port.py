"""OPS60, promise OP4: `cluster start` starts a new cluster with the options that it is given.

A first start fails, because its --base-port is in use. The second one omits that option.
Control: no first start. It uses the default ports, so run it in a private network namespace.
"""

import socket

from harness.programs import TESSDB, run_program
from support import get_last_line, kill_daemons, run_check
from known_issues.reproduction import IS_CONTROL


def check_promise(directory):
    start = [TESSDB, "cluster", "start", "--dir", directory / "cluster", "--nodes", 2,
             "--workers", 1, "--timeout", 5]
    try:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            if not IS_CONTROL:
                run_program([*start, "--base-port", listener.getsockname()[1]], check=False)
            result = run_program(start, check=False)
    finally:
        kill_daemons(directory)
    return result.returncode == 0, f"expected a live cluster; got {get_last_line(result)}"


run_check(check_promise)
