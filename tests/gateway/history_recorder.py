"""Runs random transactions through a gateway, and records what each one sent and received.

Each row is a list, and a write appends its transaction's unique token. The final lists therefore
give the order of all writes, and each read must return a prefix of one.

Usage: history_recorder.py record CONNECTION_STRING NAME > HISTORY    (until SIGTERM)
       history_recorder.py resolve CONNECTION_STRING < HISTORY > RESOLVED_HISTORY
"""

import concurrent.futures
import contextlib
import itertools
import json
import random
import signal
import sys
import threading
import time

import psycopg

SESSION_COUNT = 4
ACTIVE_KEY_COUNT = 12
KEY_LIFETIME_SECONDS = 4  # Keys are replaced gradually, which keeps the lists short.
NOT_WRITTEN_SQLSTATES = {"40001", "57P03", "57014", "53000"}
UNKNOWN_SQLSTATES = {"08007", None}  # None is a lost connection.

CREATE_TABLE = "CREATE TABLE IF NOT EXISTS list (id bigint PRIMARY KEY, alias bigint UNIQUE, " \
               "items text)"
# The gateway validates a transaction with this many reads in another way.
READ_UNUSED_KEYS = f"SELECT 1 FROM list WHERE id IN {tuple(range(20))}"


def query_value(connection, sql, *parameters):
    return connection.execute(sql, parameters).fetchone()[0]


class RecordedTransaction:
    def __init__(self, connection, token):
        self._connection = connection
        first_key = int(time.time() * ACTIVE_KEY_COUNT / KEY_LIFETIME_SECONDS)
        self._keys = range(first_key, first_key + ACTIVE_KEY_COUNT)
        # A read is [key, tokens, whether it follows the transaction's own write of the key].
        self.record = {"token": token, "reads": [], "writes": [], "outcomes": []}

    def run(self):
        body = random.choices(
            [self._append_to_lists, self._read_lists, self._scan_lists, self._run_block,
             self._append_in_one_program, self._read_range, self._run_locking_block],
            [6, 6, 0.3, 6, 1, 1, 1])[0]
        waits_for_durability = random.random() < 0.02
        self._connection.execute(f"SET statement_timeout = {random.choice([20, 300, 2000])}; "
                                 f"SET tessdb.wait_for_durability = {waits_for_durability}")
        record = self.record
        record.update(start_time=time.time_ns(), result="committed")
        try:
            body()
        except psycopg.Error as error:
            self._record_error(error)
        record["end_time"] = time.time_ns()
        with contextlib.suppress(psycopg.OperationalError):
            self._connection.rollback()
            self._record_durability(waits_for_durability)

    def _record_error(self, error):
        if (not isinstance(error, psycopg.OperationalError)
                or error.sqlstate not in NOT_WRITTEN_SQLSTATES | UNKNOWN_SQLSTATES):
            raise error
        self.record.update(result="unknown" if error.sqlstate in UNKNOWN_SQLSTATES else "aborted",
                           sqlstate=error.sqlstate, message=str(error))
        if error.sqlstate == "08007":
            self.record["id"] = error.diag.message_detail

    def _record_durability(self, waits_for_durability):
        record, connection = self.record, self._connection
        if record["result"] == "committed" and record["writes"]:
            record["was_durable"] = waits_for_durability
            record["epoch"] = query_value(connection, "SELECT tessdb_last_commit_epoch()")
            if random.random() < 0.1:
                record["durable_epoch"] = query_value(connection, "SELECT tessdb_durable_epoch()")
        if "id" in record and random.random() < (0.5 if record["result"] == "unknown" else 0.02):
            record["outcomes"].append(
                query_value(connection, "SELECT tessdb_outcome(%s)", record["id"]))

    def _choose_keys(self, excluded_keys=()):
        return random.sample([key for key in self._keys if key not in excluded_keys],
                             random.randint(1, 3))

    def _record_reads(self, keys, cursor):
        items_by_key = dict(cursor.fetchall())
        self.record["reads"] += [
            [key, items_by_key.get(key, "").split(), key in self.record["writes"]] for key in keys]

    def _append_to_lists(self):
        keys = self._choose_keys(self.record["writes"])
        self.record["writes"] += keys
        returning = random.choice(["", "RETURNING id, items"])
        cursor = self._connection.execute(
            f"INSERT INTO list VALUES {', '.join(['(%s, %s, %s)'] * len(keys))} "
            f"ON CONFLICT ({random.choice(['id', 'id', 'alias'])}) "
            f"DO UPDATE SET items = list.items || excluded.items {returning}",
            [value for key in keys for value in (key, -key, f"{self.record['token']} ")])
        if cursor.rowcount != len(keys):
            raise AssertionError(f"the row count is {cursor.rowcount}; expected {len(keys)}")
        if returning:
            self._record_reads(keys, cursor)

    def _read_lists(self):
        keys = self._choose_keys()
        column, sign = random.choice([("id", 1), ("alias", -1)])
        self._record_reads(keys, self._connection.execute(
            f"SELECT id, items FROM list WHERE {column} IN ({', '.join(['%s'] * len(keys))})",
            [sign * key for key in keys]))

    def _scan_lists(self):
        self._record_reads(self._keys, self._connection.execute(
            "SELECT id, items FROM list WHERE id >= %s", [self._keys.start]))

    def _append_in_one_program(self):
        keys = self.record["writes"] = random.sample(self._keys, 2)
        append = ("INSERT INTO list SELECT %s, %s, %s {} ON CONFLICT (id) "
                  "DO UPDATE SET items = list.items || excluded.items RETURNING items")
        items = self._connection.execute(
            f"WITH a AS ({append.format('')}), b AS ({append.format('FROM a')}) SELECT * FROM a, b",
            [value for key in keys for value in (key, -key, f"{self.record['token']} ")]).fetchone()
        self.record["reads"] += [[key, text.split(), True] for key, text in zip(keys, items)]

    def _read_range(self):
        self._record_reads(self._keys, self._connection.execute(
            "SELECT id, items FROM list WHERE alias BETWEEN %s AND %s",
            [-self._keys[-1], -self._keys[0]]))

    def _run_locking_block(self):
        """The write after the savepoint is undone, but what it has returned counts as a read."""
        first_key, second_key = random.sample(self._keys, 2)
        self._connection.execute("BEGIN")
        self._record_reads([first_key], self._connection.execute(
            "SELECT id, items FROM list WHERE id = %s FOR UPDATE", [first_key]))
        self._connection.execute("SAVEPOINT a")
        self._record_reads([second_key], self._connection.execute(
            "DELETE FROM list WHERE id = %s RETURNING id, items", [second_key]))
        self._connection.execute("ROLLBACK TO a")
        random.choice([self._append_to_lists, self._read_range])()
        self._connection.execute("COMMIT")

    def _run_block(self):
        self._connection.execute("BEGIN")
        if random.random() < 0.5:
            self._connection.execute(READ_UNUSED_KEYS)
        if random.random() < 0.5:
            self.record["id"] = query_value(self._connection, "SELECT tessdb_transaction_id()")
        for _ in range(random.randint(1, 3)):
            random.choice([self._append_to_lists, self._read_lists])()
        if random.random() < 0.05:
            self.record["result"] = "aborted"  # The caller rolls back.
        else:
            self._connection.execute("COMMIT")


def record_session(connection_string, name, stop_event):
    records = []
    tokens = (f"{name}.{number}" for number in itertools.count())
    while not stop_event.wait(0.05):
        with (contextlib.suppress(psycopg.OperationalError),
              psycopg.connect(connection_string, autocommit=True) as connection):
            while not stop_event.wait(0.003):
                transaction = RecordedTransaction(connection, next(tokens))
                transaction.run()
                records.append(transaction.record)
    return records


def record_history(connection_string, name):
    """Print an empty line when the sessions start, and their records after SIGTERM."""
    stop_event = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop_event.set())
    with psycopg.connect(connection_string, autocommit=True) as connection:
        connection.execute("SET tessdb.wait_for_durability = on")
        connection.execute(CREATE_TABLE)
        connection.execute("CREATE INDEX IF NOT EXISTS list_order ON list (alias)")
    print(flush=True)
    with concurrent.futures.ThreadPoolExecutor(SESSION_COUNT) as pool:
        sessions = [pool.submit(record_session, connection_string, f"{name}{index}", stop_event)
                    for index in range(SESSION_COUNT)]
    json.dump([record | {"client": name} for session in sessions for record in session.result()],
              sys.stdout)


def resolve_history(connection_string):
    """Add the final outcomes, epoch statuses and lists to the records on standard input."""
    records = json.load(sys.stdin)
    with psycopg.connect(connection_string, autocommit=True) as connection:
        lists = [[key, items.split()]
                 for key, items in connection.execute("SELECT id, items FROM list")]
        epochs = {record[field] for record in records for field in ("epoch", "durable_epoch")
                  if field in record}
        lost_epochs = [epoch for epoch in epochs if
                       query_value(connection, "SELECT tessdb_epoch_status(%s)", epoch) == "lost"]

    def add_outcomes(selected_records):
        with psycopg.connect(connection_string, autocommit=True) as connection:
            for record in selected_records:
                record["outcomes"].append(
                    query_value(connection, "SELECT tessdb_outcome(%s)", record["id"]))

    # The first query of an unused ID waits for a durable epoch, so many run concurrently.
    thread_count = 32
    with_id = [record for record in records if "id" in record]
    with concurrent.futures.ThreadPoolExecutor(thread_count) as pool:
        list(pool.map(add_outcomes,
                      [with_id[index::thread_count] for index in range(thread_count)]))
    json.dump({"records": records, "lists": lists, "lost_epochs": lost_epochs}, sys.stdout)


if __name__ == "__main__":
    {"record": record_history, "resolve": resolve_history}[sys.argv[1]](*sys.argv[2:])
