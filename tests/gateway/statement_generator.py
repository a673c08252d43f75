"""Generates random statements of the SQL subset.

SQL does not define which of two errors a statement reports, or whether a filter is evaluated for
rows outside the key. So statements that can fail in several ways touch one row, and filters cannot
fail.
"""

import random

SCHEMA = (
    "CREATE TABLE item (id int PRIMARY KEY, code varchar(4) UNIQUE, amount int NOT NULL DEFAULT 7 "
    "CHECK (amount > -50), small smallint, big bigint, ratio float8, label text DEFAULT 'x', "
    "padded char(3), flag boolean, data bytea, moment timestamptz)",
    "CREATE TABLE entry (id int, position int, amount bigint, label text, "
    "PRIMARY KEY (id, position)){partition_option}",
    "CREATE TABLE event (id int, amount int, label text)",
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
    "moment": ["'2024-02-29 12:00:00.25+02'", "'1999-12-31'", "'2030-01-01T00:00:00Z'", "NULL"],
}
INVALID_LITERALS = {
    "code": ["'abcde'"], "amount": ["NULL", "-50", "2147483648", "'x'", "true"],
    "small": ["32768", "'40000'"], "padded": ["'abcd'"], "flag": ["1", "'maybe'"],
    "data": [r"'\x0'"], "moment": ["'noon'"], "missing": ["1"],
}
FALLIBLE_EXPRESSIONS = [
    "amount * 100000000", "small + small", "-small", "abs(big)", "big - amount", "100 / amount",
    "big % small", "big::int", "ratio::int", "ratio * amount", "ratio / small", "small + 1",
    "amount + label", "label = 1", "padded || '.'", "padded = 'a  '", "length(padded)",
    "data || 'z'", "moment + interval '1 day 2 hours'", "moment < '2000-01-01'", "flag::int",
    "flag::text", "coalesce(small, big)", "nullif(small, 0)", "coalesce(flag, 1)", "NOT amount",
    "greatest(ratio, 1)", "ratio > 0.05", "other.id", "count(*) + id",
]


class StatementGenerator:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.parameters = []

    def generate_statement(self, allows_scan):
        """Return SQL and its text parameters."""
        self.parameters = []
        makers = [self.make_item_insert, self.make_item_update, self.make_item_select,
                  self.make_multirow_insert, self.make_keyed_write, self.make_keyed_select]
        return self.choose(*makers * 10, *[self.make_scan] * allows_scan)(), self.parameters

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
                   "(<i> BETWEEN <i> AND <i>)", "(<i> NOT BETWEEN 0 AND 2)", "(<b> IS NOT TRUE)",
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
            {"amount": "ratio"}, {"padded": "label", "label": "padded"}, {"amount": "small"}))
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
        table = self.choose("item", "entry", "entry")
        if table == "item":
            key = self.choose(self.make_item_key, lambda: "code IN ('a', 'c', 'a')")()
        else:
            key = f"id IN ({self.make_key()}, {self.make_key()})" + self.choose(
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
        order = self.choose("", "label DESC, ", "amount NULLS FIRST, ", "1, ")
        return self.choose(
            f"SELECT {self.make_targets()} {source}",
            f"SELECT count(*), count(label), sum(amount) + 1, min(label), max(id) {source}",
            f"SELECT {self.make_targets()} {source} ORDER BY {order}{table}.{tie_breaker}"
            f"{direction}, {table}.id LIMIT {self.choose(1, 2, 'ALL')} OFFSET {self.choose(0, 1)}")

    def make_keyed_select(self):
        return self.make_select(*self.make_keyed_source())

    def make_scan(self):
        return self.make_select(self.choose("item", "entry", "event"), self.make_expression("b"))
