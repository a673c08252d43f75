"""TXN2: a constraint whose ALTER TABLE succeeded must be enforced.

Two sessions run the same migration at once, as two instances of an application do at their start.
One succeeds and the other fails. A violating INSERT must then fail (FK1, FK5, SQL24, SQL7).
Control: the sessions run it one after the other.
"""

from reproductions.common import require, run_reproduction, start_cluster
from reproductions.transactions.support import Gateway

TRIAL_COUNT = 10
CONSTRAINTS = ["CHECK (plan_id > 0)", "FOREIGN KEY (plan_id) REFERENCES plan"]


def check_promise(directory, is_control):
    added_count = unenforced_count = 0
    with start_cluster(directory) as cluster:
        connections = [Gateway(cluster).connect() for _ in range(2)]
        connections[0].execute("CREATE TABLE plan (id int PRIMARY KEY)")
        for trial in range(TRIAL_COUNT):
            for index, constraint in enumerate(CONSTRAINTS):
                table = f"line_{trial}_{index}"
                connections[0].execute(f"CREATE TABLE {table} (id int PRIMARY KEY, plan_id int)")
                migration = f"ALTER TABLE {table} ADD CONSTRAINT valid_plan {constraint}"
                if is_control:
                    answers = [connection.attempt(migration) for connection in connections]
                else:
                    futures = [connection.attempt_async(migration) for connection in connections]
                    answers = [future.result() for future in futures]
                insertion = connections[0].attempt(f"INSERT INTO {table} VALUES (1, -1)")
                if any(answer.is_ok for answer in answers):
                    added_count += 1
                    unenforced_count += insertion.is_ok
                if trial == 0:
                    print(f"{constraint}: {answers[0]}; {answers[1]}; then {insertion}")
    require(added_count > 0, "no ALTER TABLE succeeded")
    return unenforced_count == 0, (f"expected 0 of {added_count} added constraints to accept a "
                                   f"violating row, got {unenforced_count}")


run_reproduction(check_promise)
