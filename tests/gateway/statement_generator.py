"""Generates random statements of the SQL subset.

SQL does not define which of two errors a statement reports, or whether a filter is evaluated for
rows outside the key. So statements that can fail in several ways touch one row, and filters cannot
fail.
"""

import random

SCHEMA = (
    "CREATE TABLE item (id int PRIMARY KEY, code varchar(4) UNIQUE, amount int NOT NULL DEFAULT 7 "
    "CHECK (amount > -50), small smallint, big bigint, ratio float8, label text DEFAULT 'x', "
    "padded char(3), flag boolean, data bytea, moment timestamptz, price numeric(6,2), "
    "level real, day date, address inet, local timestamp(0))",
    "CREATE TABLE entry (id int, position int, amount bigint, label text, "
    "PRIMARY KEY (id, position)) | WITH (partition_key = 'id')",
    "CREATE TABLE event (id int, amount int, label text)",
    "CREATE INDEX ON item (amount, price)",
    "CREATE INDEX ON entry (label, amount) WHERE position > 0",
    "CREATE INDEX ON event (id)",
)
LITERALS = {
    "code": ["'a'", "'b'", "'c'", "'d'", "'ä'", "'abcd  '", "'ef'", "''", "12", "NULL"],
    "amount": ["0", "1", "-3", "40", "'12'", "DEFAULT"],
    "small": ["0", "-2", "32767", "-32768", "NULL"],
    "big": ["5", "-9223372036854775808", "9223372036854775807", "4294967296", "NULL"],
    "ratio": ["0.1", "-2.5", "3", "1e15", "1.5e-5", "'NaN'", "'-Infinity'", "NULL"],
    "label": ["'a'", "'B'", "'it''s'", "''", "'a '", r"E'\t\\,'", "NULL", "DEFAULT"],
    "padded": ["'a'", "'ab '", "'äöü   '", "NULL"],
    "flag": ["true", "false", "'yes'", "NULL"],
    "data": [r"'\x00ff'", "'ab'", r"'\001\\'", "''", "NULL"],
    "moment": ["'2024-02-29 12:00:00.25+02'", "'1999-12-31'", "'2030-01-01T00:00:00Z'", "NULL",
               "'2024-03-09 02:30'", "'infinity'", "'0044-03-15 12:00 BC'", "'12345-06-07'"],
    "price": ["0", "1.005", "-9999.99", "'12.5'", "2.5::float8", "NULL"],
    "level": ["0.1", "-3", "1234567", "'NaN'", "1e-5", "NULL"],
    "day": ["'2024-01-31'", "'0001-01-01'", "'-infinity'", "'2024-11-03 23:00'", "NULL"],
    "address": ["'10.0.0.1'", "'10.0.0.0/8'", "'2001:DB8::0:1'", "'::/0'", "NULL"],
    "local": ["'2024-03-10 02:30:00.5'", "'2024-11-03 01:30'", "'1999-12-31 23:59:59.5'", "NULL"],
}
INVALID_LITERALS = {
    "code": ["'abcde'"], "amount": ["NULL", "-50", "2147483648", "'x'", "true"],
    "small": ["32768", "'40000'"], "padded": ["'abcd'"], "flag": ["1", "'maybe'"],
    "data": [r"'\x0'"], "moment": ["'noon'"], "missing": ["1"], "price": ["10000", "'x'"],
    "level": ["1e39"], "day": ["'2023-02-29'"], "address": ["'10.0.0.256'"],
}
FALLIBLE_EXPRESSIONS = [
    "amount * 100000000", "small + small", "-small", "abs(big)", "big - amount", "100 / amount",
    "big % small", "big::int", "ratio::int", "ratio * amount", "ratio / small", "small + 1",
    "amount + label", "label = 1", "padded || '.'", "padded = 'a  '", "length(padded)",
    "data || 'z'", "moment + interval '1 day 2 hours'", "moment < '2000-01-01'", "flag::int",
    "flag::text", "coalesce(small, big)", "nullif(small, 0)", "coalesce(flag, 1)", "NOT amount",
    "greatest(ratio, 1)", "ratio > 0.05", "other.id", "count(*) + id",
    "price * amount", "price / 3", "price % 0.7", "-price", "price::int", "price + ratio",
    "price * level", "level + level", "nullif(level, 'NaN')::numeric(9,2)",
    "level::text", "abs(price)",
    "day + 1", "day - '2000-01-01'", "day + interval '1 month'", "day < moment", "moment::date",
    "moment::timestamp", "local::timestamptz", "moment - interval '1 day'", "local > moment",
    "moment + interval '1 year 1 mon'", "moment::text", "extract(epoch FROM local)",
    "moment AT TIME ZONE 'Asia/Kolkata'", "local AT TIME ZONE 'Europe/Berlin'", "address::text",
    "address < '10.0.0.1'", "big << small", "small >> 1", "amount & big", "upper(label)",
    "coalesce(padded, 'x ')", "greatest(padded, 'ab')", "CASE WHEN flag THEN padded END",
    "label::int", "amount = ANY ('{1,40,NULL}')", "code <> ALL (ARRAY['a', 'b'])",
]


class StatementGenerator:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.parameters = []

    def generate_statement(self):
        """Return SQL and its text parameters."""
        self.parameters = []
        makers = [self.make_item_insert, self.make_item_update, self.make_item_select,
                  self.make_multirow_insert, self.make_keyed_write, self.make_keyed_select,
                  self.make_join, self.make_chained_write]
        return self.choose(*makers * 10, self.make_scan)(), self.parameters

    def make_transaction_control(self, state):
        if state == "IDLE":
            return self.choose("BEGIN", "BEGIN; SAVEPOINT a")
        if state == "INERROR":
            return self.choose("COMMIT", "ROLLBACK", "ROLLBACK TO a", "ROLLBACK TO a")
        return self.choose("COMMIT", "COMMIT", "ROLLBACK", "SAVEPOINT a", "SAVEPOINT b",
                           "ROLLBACK TO a", "ROLLBACK TO b", "RELEASE a")

    def choose(self, *options):
        return self.random.choice(options)

    def make_key(self, bound=8):
        value = str(self.random.randrange(-1, bound))
        if self.random.random() < 0.7:
            return value
        self.parameters.append(value)
        return f"${len(self.parameters)}"

    def make_expression(self, kind, depth=3):
        """Return an integer, text or boolean expression that cannot fail."""
        leaves, patterns = {
            "i": (["id", "amount % 10", "2", "-1", "NULL::int"],
                  ["(<i> + <i>)", "(<i> - <i>)", "(<i> * <i>)", "(<i> / 2)", "abs(<i>)",
                   "length(<t>)", "coalesce(<i>, <i>)", "least(<i>, <i>, <i>)", "nullif(<i>, <i>)",
                   "CASE WHEN <b> THEN <i> ELSE <i> END", "CASE <i> WHEN <i> THEN <i> END"]),
            "t": (["label", "'a'::text", "'ä'::varchar"],
                  ["(<t> || <t>)", "(<t> || <i>)", "(<i>)::text", "greatest(<t>, <t>)"]),
            "b": (["true", "(amount > 0)", "(label IS NULL)"],
                  ["(<i> < <i>)", "(<i> >= <i>)", "(<t> <> <t>)", "(<t> <= <t>)", "(<b> AND <b>)",
                   "(<b> OR <b>)", "(NOT <b>)", "(<i> IN (<i>, <i>))", "(<i> NOT IN (1, <i>))",
                   "(<i> BETWEEN <i> AND <i>)", "(<i> NOT BETWEEN 0 AND 2)",
                   "(<i> = ANY ('{0,2}'))", "(lower(<t>) = 'b')",
                   "(<b> IS NOT TRUE)",
                   "(<b> IS UNKNOWN)", "(<t> IS DISTINCT FROM <t>)"]),
        }[kind]
        if depth == 0 or self.random.random() < 0.3:
            return self.choose(*leaves)
        text = self.choose(*patterns)
        for operand in "itb":
            while f"<{operand}>" in text:
                text = text.replace(f"<{operand}>", self.make_expression(operand, depth - 1), 1)
        return text

    def make_targets(self):
        return self.choose("*", ", ".join(self.make_expression(kind) for kind in "itb"))

    def make_returning(self):
        return self.choose("", f" RETURNING {self.make_targets()}")

    def make_item_key(self):
        if self.random.random() < 0.6:
            return f"id = {self.make_key()}"
        return f"code = {self.choose(*LITERALS['code'][:8], 'NULL')}"

    def make_item_values(self):
        columns = self.random.sample(list(LITERALS), 3) + ["code"] * self.random.randrange(2)
        values = {column: self.choose(*LITERALS[column]) for column in columns}
        if self.random.random() < 0.15:
            column = self.choose(*INVALID_LITERALS)
            values[column] = self.choose(*INVALID_LITERALS[column])
        return values

    def make_conflict_clause(self, table, *targets):
        update = (f" ON CONFLICT {self.choose(*targets)} DO UPDATE SET label = excluded.label, "
                  f"amount = abs({table}.amount + excluded.amount) % 100")
        return self.choose("", " ON CONFLICT DO NOTHING", update,
                           f" ON CONFLICT {self.choose(*targets)} DO NOTHING",
                           f"{update} WHERE {table}.amount < excluded.amount")

    def make_item_insert(self):
        values = {"id": self.make_key(), **self.make_item_values()}
        conflict = self.make_conflict_clause("item", "(id)", "(code)", "ON CONSTRAINT item_pkey")
        return (f"INSERT INTO item ({', '.join(values)}) VALUES ({', '.join(values.values())})"
                f"{conflict}{self.make_returning()}")

    def make_item_update(self):
        values = self.choose(self.make_item_values(), self.choose(
            {"amount": "amount - 30"}, {"small": "big"}, {"code": "code || 'x'"},
            {"amount": "ratio"}, {"padded": "label", "label": "padded"}, {"amount": "small"},
            {"moment": "moment + interval '1 day'"}, {"local": "moment"}, {"big": "amount << 3"},
            {"price": "price + 0.255"}))
        assignments = ", ".join(f"{column} = {value}" for column, value in values.items())
        return f"UPDATE item SET {assignments} WHERE {self.make_item_key()}{self.make_returning()}"

    def make_item_select(self):
        return f"SELECT {self.choose(*FALLIBLE_EXPRESSIONS)} FROM item WHERE {self.make_item_key()}"

    def make_multirow_insert(self):
        table, column, make_value, conflict = self.choose(
            ("entry", "position", self.make_key,
             self.make_conflict_clause("entry", "(position, id)")),
            ("item", "code", lambda: self.choose(*LITERALS["code"]),
             self.make_conflict_clause("item", "(id)", "(code)")),
            ("event", "label", lambda: self.choose(*LITERALS["label"]), ""))
        rows = ", ".join(f"({self.make_key()}, {make_value()}, {self.choose(*LITERALS['amount'])})"
                         for _ in range(self.random.randint(1, 3)))
        return (f"INSERT INTO {table} (id, {column}, amount) VALUES {rows}"
                f"{conflict}{self.make_returning()}")

    def make_keyed_source(self):
        table = self.choose("item", "entry", "entry", None)
        if not table:
            table, key = self.choose(
                ("item", f"amount = 7 AND price {self.choose('< 1', '>= 1.005', 'IS NULL')}"),
                ("item", "amount IN (0, 1)"), ("item", "amount > 7 AND amount <= 40"),
                ("item", f"id BETWEEN 1 AND {self.choose(0, 2, 3, 'NULL')}"),
                ("item", "id > 5 AND id < 5000"), ("entry", "id > 1 AND id <= 3"),
                ("entry", "label = 'a' AND position > 0"), ("entry", "label < 'a'"),
                ("event", f"id = {self.choose(1, 2, 3)}"), ("event", "id >= 6"))
        elif table == "item":
            key = self.choose(self.make_item_key, lambda: "code IN ('a', 'c', 'a')")()
        else:
            key = self.choose("id IN ({}, {})", "id = ANY (ARRAY[{}::int, {}::int])").format(
                self.make_key(), self.make_key()) + self.choose(
                "", "", " AND position = 1", " AND position > 2", " AND 4 >= position",
                " AND (position = 0 OR position = 3)")
        return table, key + self.choose("", f" AND {self.make_expression('b')}")

    def make_keyed_write(self):
        table, predicate = self.make_keyed_source()
        update = (f"UPDATE {table} SET amount = abs({self.make_expression('i')}) % 100, "
                  f"label = {self.choose(*LITERALS['label'])}")
        return (f"{self.choose(update, update, f'DELETE FROM {table}')} WHERE {predicate}"
                f"{self.make_returning()}")

    def make_select(self, table, predicate):
        source = f"FROM {table} WHERE {predicate}"
        direction = self.choose("", " DESC")
        tie_breaker = {"item": "id", "entry": "position", "event": "amount, label"}[table]
        order = self.choose("", "label DESC, ", "amount NULLS FIRST, ", "1, ",
                            f"{table}.amount{direction}, ")
        return self.choose(
            f"SELECT {self.make_targets()} {source}",
            f"SELECT DISTINCT label, amount % 3 {source}",
            f"SELECT label, count(DISTINCT amount), sum(id * 0.5) {source} GROUP BY label",
            f"SELECT amount % 2 AS odd, max(label) {source} GROUP BY odd HAVING count(*) > 1",
            f"SELECT count(*), count(label), sum(amount) + 1, min(label), max(id) {source}",
            f"SELECT {self.make_targets()} {source} ORDER BY {order}{table}.{tie_breaker}"
            f"{direction}, {table}.id LIMIT {self.choose(1, 2, 'ALL')} OFFSET {self.choose(0, 1)}")

    def make_keyed_select(self):
        return self.make_select(*self.make_keyed_source())

    def make_join(self):
        kind = self.choose("", "LEFT")
        condition = self.choose("", " AND e.amount < i.amount", " AND lower(e.label) <> i.label")
        source = self.choose(
            f"item i {kind} JOIN entry e ON e.id = i.id{condition} WHERE i.id",
            f"entry e {kind} JOIN item i ON i.id = e.position{condition} WHERE e.id",
            f"entry e {kind} JOIN item i ON i.code = e.label{condition} WHERE e.id",
            f"item i {kind} JOIN entry e USING (id, label) WHERE i.id",
            f"item i {kind} JOIN event e ON e.id = i.id{condition} WHERE i.id",
            f"item i {kind} JOIN entry e ON e.id = i.id AND position = 1{condition} WHERE i.id",
            f"item i {kind} JOIN item e ON e.id = i.amount % 4{condition} WHERE i.id",
            "item i, entry e WHERE i.id = e.position AND e.id")
        targets = self.choose("*", "i.code, e.amount + i.amount", "count(e.id), min(i.label)")
        key = self.choose("IN ({}, 1, 2)", "= {}").format(self.make_key())
        return (f"SELECT {targets} FROM {source} {key}"
                + self.choose("", " AND (e.amount IS NULL OR i.amount > 0)"))

    def make_chained_write(self):
        key = self.make_key()
        return self.choose(
            f"WITH d AS (UPDATE item SET amount = amount - 9 WHERE id = {key} RETURNING *) "
            "INSERT INTO event SELECT id, amount, label FROM d RETURNING amount + 1",
            f"WITH d AS (UPDATE item SET amount = amount + 1 WHERE id = {key} RETURNING *) "
            "UPDATE entry e SET amount = d.amount, label = d.code FROM d "
            "WHERE e.id = d.id AND position = 1 RETURNING e.*, d.flag",
            f"WITH d AS (DELETE FROM entry WHERE id = {key} RETURNING amount) "
            "SELECT count(*), sum(amount) FROM d",
            f"WITH f AS (SELECT position FROM entry WHERE id = {key} ORDER BY 1 DESC LIMIT 1 "
            "FOR UPDATE) UPDATE item SET small = 1 FROM f WHERE id = f.position RETURNING f.*",
            f"WITH d AS (DELETE FROM entry WHERE id = {key} AND position = 1 RETURNING *), "
            "e AS (INSERT INTO entry SELECT id, 2, amount FROM d WHERE amount > 0 "
            "ON CONFLICT (id, position) DO UPDATE SET amount = entry.amount + 1 RETURNING amount) "
            "SELECT d.*, e.amount FROM d, e",
            f"DELETE FROM item USING entry e WHERE e.id = {key} AND item.id = e.position % 2",
            f"INSERT INTO entry SELECT position, id + 8, amount FROM entry WHERE id = {key} "
            "ON CONFLICT DO NOTHING")

    def make_scan(self):
        return self.make_select(self.choose("item", "entry", "event"), self.make_expression("b"))
