"""TXN30: of a DROP and a concurrent definition that depends on the dropped object, one fails.

Two sessions send the statements at the same time. Control: the DROP waits for the definition.
"""

from reproductions.common import run_reproduction, start_cluster
from reproductions.transactions.support import Gateway

ROUND_COUNT = 20
SETUP = [
    "DROP TABLE IF EXISTS line", "DROP TABLE IF EXISTS tariff",
    "CREATE TABLE tariff (id int PRIMARY KEY, code int CONSTRAINT tariff_code UNIQUE)",
    "CREATE OR REPLACE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS "
    "$$ BEGIN RETURN NEW; END $$"]
DEFINITIONS_BY_DROP = {
    "DROP TABLE tariff": "CREATE TABLE line (id int PRIMARY KEY, tariff_id int REFERENCES tariff)",
    "ALTER TABLE tariff DROP CONSTRAINT tariff_code":
        "CREATE TABLE line (id int PRIMARY KEY, code int REFERENCES tariff (code))",
    "DROP FUNCTION audit":
        "CREATE TRIGGER audit AFTER INSERT ON tariff FOR EACH ROW EXECUTE FUNCTION audit()"}


def check_promise(directory, is_control):
    with start_cluster(directory, node_count=2) as cluster:
        gateway = Gateway(cluster)
        first, second = gateway.connect(), gateway.connect()
        success_counts = dict.fromkeys(DEFINITIONS_BY_DROP, 0)
        for drop, definition in DEFINITIONS_BY_DROP.items():
            for _ in range(ROUND_COUNT):
                first.execute(*SETUP)
                creation = second.attempt_async(definition)
                if is_control:
                    creation.result()
                drop_answer = first.attempt(drop)
                success_counts[drop] += creation.result().is_ok and drop_answer.is_ok
        return not any(success_counts.values()), (
            f"expected one statement to fail in each of {ROUND_COUNT} rounds; "
            f"both succeeded in {success_counts}")


run_reproduction(check_promise)
