"""LIN13: a unique key build fails only for a duplicate or a lack of memory (TX16).

A table has 200 valid rows of 240,000 bytes in one partition, and six checks on that column. All
values of the new key differ. Control: rows of 100,000 bytes.
"""


from reproductions.common import run_reproduction, start_cluster
from reproductions.consistency.support import run_client

SOURCE_PATH = "add_key_to_large_rows.cpp"


def check_promise(directory, is_control):
    with start_cluster(directory, node_count=2) as cluster:
        cluster.wait_until_healthy()
        words = run_client(cluster, SOURCE_PATH, 100_000 if is_control else 240_000)
        return words[0] == "ok", f"expected ok from add_unique_key; got {' '.join(words)}"


run_reproduction(check_promise)
