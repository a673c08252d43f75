"""API3: "Within one partition key, a later write has a higher version" (docs/reference/programs.md,
beside TX6).

100 rows are written, the table is truncated, and the same keys are written again. Control: the rows
are erased.
"""

from reproductions.common import run_reproduction, start_cluster
from reproductions.library.support import run_client


def check_promise(directory, is_control):
    with start_cluster(directory, node_count=2) as cluster:
        lower_count = int(
            run_client(cluster, "compare_versions.cpp",
                       "erase" if is_control else "truncate")["lower_count"])
        return lower_count == 0, (
            f"expected 0 of 100 later writes to have a lower version; got {lower_count}")


run_reproduction(check_promise)
