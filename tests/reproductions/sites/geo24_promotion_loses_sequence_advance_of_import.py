"""BAK9, TX18: `import` succeeds across a promotion, and the sequence is below the imported keys.

The import reads rows of 2 KB from a pipe, with descending keys. The standby stalls, and the
primary's site is lost while the command waits for more input. --control does not stall the standby.
"""

import os
import signal
import time

from harness.sites import promote_standby
from reproductions.common import require, run_reproduction
from reproductions.sites.support import (Gateway, kill_program, lose_site, psycopg, query_value,
                                         start_program, start_sites, wait_for_protection)

ROW_COUNT = 800
FIRST_ROW_COUNT = 700  # More than the first chunk of 1 MiB.


def format_rows(keys):
    return "".join(f"{key},{'x' * 2000}\n" for key in keys)


def check_promise(directory, is_control):
    with start_sites(directory) as (primary, standby):
        gateway = Gateway(primary)
        gateway.connect().execute("CREATE TABLE subscriber (id bigserial PRIMARY KEY, data text)")
        wait_for_protection(primary)
        if not is_control:
            standby.send_signal(signal.SIGSTOP, *standby.process_ids)
        path, log_path = directory / "rows.csv", directory / "import.log"
        os.mkfifo(path)
        process = start_program(primary.make_command("import", "subscriber", path), log_path)
        primary.cleanup.callback(kill_program, process)
        keys = range(ROW_COUNT, 0, -1)
        with path.open("w") as pipe:
            pipe.write("id,data\n" + format_rows(keys[:FIRST_ROW_COUNT]))
            pipe.flush()
            time.sleep(2)
            lose_site(primary)
            standby.send_signal(signal.SIGCONT, *standby.process_ids)
            promote_standby(standby)
            time.sleep(2)
            pipe.write(format_rows(keys[FIRST_ROW_COUNT:]))
        if process.wait(timeout=120) != 0:
            require(not is_control, f"the import failed: {log_path.read_text()}")
            return True, f"the import has reported a failure: {log_path.read_text().strip()!r}"
        connection = gateway.connect_when_serving()
        require(query_value(connection, "SELECT count(*) FROM subscriber") == ROW_COUNT,
                "the table lacks rows")
        try:
            result = query_value(connection, "INSERT INTO subscriber DEFAULT VALUES RETURNING id")
        except psycopg.Error as error:
            result = f"SQLSTATE {error.sqlstate}"
    return isinstance(result, int) and result > ROW_COUNT, (
        f"`import` exited with 0; expected a generated key above {ROW_COUNT}, got {result}")


run_reproduction(check_promise)
