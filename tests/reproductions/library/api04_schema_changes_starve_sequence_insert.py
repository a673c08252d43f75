"""API4: repeated schema changes starve no transaction (TX21).

One client truncates an unrelated table repeatedly. Another, whose packets take 30 ms, inserts rows
whose key comes from a sequence. Control: it updates a row instead. Requires root.
"""
# Known issue: expected to fail.

from reproductions.common import run_reproduction
from reproductions.library.support import run_beside_schema_changes


def check_promise(directory, is_control):
    kind = "plain" if is_control else "sequence"
    report, change_rate = run_beside_schema_changes(directory, [kind], delay_milliseconds=30)
    success_count = report[f"{kind}_success_count"]
    return (
        success_count == "3",
        f"expected 3 of 3 calls to succeed within 3 s; got {success_count}, beside {change_rate} "
        "schema changes a second"
    )


run_reproduction(check_promise)
