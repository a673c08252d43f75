"""Generates transactions that are repeated with many keys.

A placeholder such as {account.phone.0} is a column of a sample row. The samples are drawn again for
each execution, so a transaction often reaches one row through its key, a unique key and an index.

SQL does not define which of two errors a statement reports, and PostgreSQL checks a unique key
after each row. So a statement that writes several rows can violate only one kind of constraint, and
an update of several rows gives a unique column no value.
"""

import re

DOMAIN_SIZES = {"id": 100, "account": 24, "number": 8, "phone": 3000, "code": 600, "region": 6,
                "plan": 6, "zone": 5, "tag": 10}
TEXT_COLUMNS = {"phone", "note", "tag"}
UNIQUE_COLUMNS = {"phone", "code"}
PRIMARY_KEYS = {"account": ["id"], "call": ["account", "number"], "tariff": ["plan", "zone"],
                "counter": ["id"], "bill": []}
TABLE_DEFINITIONS = {
    "account": "(id int PRIMARY KEY, phone char(34) UNIQUE, region smallint, code numeric(4), "
               "balance bigint NOT NULL DEFAULT 50 CHECK (balance > -40), note text)",
    "call": "(account int, number int, seconds int, tag varchar(20), "
            "PRIMARY KEY (account, number)) | WITH (partition_key = 'account')",
    "tariff": "(plan int, zone numeric(3, 1), price int, PRIMARY KEY (plan, zone)) "
              "| WITH (reference = true)",
    "counter": "(id int PRIMARY KEY, region int, total bigint)",
    "bill": "(account int, amount bigint)",
}
COLUMNS = {"account": ["id", "phone", "region", "code", "balance", "note"],
           "call": ["account", "number", "seconds", "tag"], "tariff": ["plan", "zone", "price"],
           "counter": ["id", "region", "total"], "bill": ["account", "amount"]}
# The table, the columns and the predicate, by name. An index on UNIQUE_COLUMNS is unique.
INDEXES = {"by_code": ("account", ["code"], ""),
           "by_balance": ("account", ["region", "balance"], ""),
           "by_note": ("account", ["note"], "balance < 60"),
           "by_id": ("account", ["id"], ""),
           "by_seconds": ("call", ["account", "seconds"], ""),
           "by_tag": ("call", ["tag", "number"], ""),
           "by_price": ("tariff", ["price"], ""),
           "by_region": ("counter", ["region"], ""),
           "by_account": ("bill", ["account"], "")}
# Samples below this index are usually stored rows, and the others are random rows.
FIRST_NEW_SAMPLE = 2
SAMPLE_COUNT = 4
PLACEHOLDER = re.compile(r"{(\w+)\.(\w+)\.(\d+)}")


def make_index_definition(name):
    table, columns, predicate = INDEXES[name]
    return (f"CREATE {'UNIQUE ' * (columns[0] in UNIQUE_COLUMNS)}INDEX {name} ON {table} "
            f"({', '.join(columns)}){' WHERE ' * bool(predicate)}{predicate}")


def make_placeholder(table, column, sample_index):
    return f"{{{table}.{column}.{sample_index}}}"


class TransactionGenerator:
    def __init__(self, random):
        self.random = random
        self.columns = {table: list(columns) for table, columns in COLUMNS.items()}
        self.stored_rows = {table: [] for table in COLUMNS}  # The caller updates them.

    def generate_shape(self):
        """Return the statements of a transaction, with placeholders."""
        main_table = self.random.choice(["account", "account", "call", *COLUMNS])
        makers = {self._make_select: 5, self._make_update: 6, self._make_insert: 4,
                  self._make_delete: 1, self._make_bill: 2, self._make_join: 2,
                  self._make_joined_write: 2, self.make_bulk_insert: 1}
        count = self.random.choice([1, 1, 2, 3, 3, 4, 5, 7, 24])
        return [make(main_table if self._draw(0.7) else self.random.choice(list(COLUMNS)))
                for make in self.random.choices(list(makers), makers.values(), k=count)]

    def bind_shape(self, shape, uses_literals):
        """Return a list of SQL and its text parameters for each statement."""
        samples = {}

        def replace_placeholder(match):
            table, column, sample_index = match.groups()
            if (table, sample_index) not in samples:
                samples[table, sample_index] = self._draw_sample(table, int(sample_index))
            value = samples[table, sample_index][self.columns[table].index(column)]
            if not uses_literals:
                parameters.append(value)
                return f"${len(parameters)}"
            return "NULL" if value is None else f"'{value}'" if column in TEXT_COLUMNS else value

        statements = []
        for sql in shape:
            parameters = []
            statements.append((PLACEHOLDER.sub(replace_placeholder, sql), parameters))
        return statements

    def generate_schema_change(self):
        table = self.random.choice(list(COLUMNS))
        if self._draw(0.15):
            return [f"TRUNCATE {table}"]
        if self._draw(0.35):
            self.columns[table].append(f"added_{len(self.columns[table])}")
            return [f"ALTER TABLE {table} ADD COLUMN {self.columns[table][-1]} int "
                    + self.random.choice(["", "DEFAULT 17"])]
        name = self.random.choice(list(INDEXES))
        statements = [f"DROP INDEX {name}", make_index_definition(name)]
        return self.random.choice([statements, statements[:1], statements[1:]])

    def _draw(self, probability):
        return self.random.random() < probability

    def _draw_sample(self, table, sample_index):
        if sample_index < FIRST_NEW_SAMPLE and self.stored_rows[table] and self._draw(0.9):
            return self.random.choice(self.stored_rows[table])
        return [self._draw_value(table, column) for column in self.columns[table]]

    def _draw_value(self, table, column):
        if column not in [*PRIMARY_KEYS[table], "balance"] and self._draw(0.1):
            return None
        number = self.random.randrange(DOMAIN_SIZES.get(column, 100))
        return str(number) + "x" * (number % 30 if column in TEXT_COLUMNS else 0)

    def _choose_sample(self):
        return 0 if self._draw(0.55) else self.random.randrange(SAMPLE_COUNT)

    def _make_value(self, table, column):
        return make_placeholder(table, column, self._choose_sample())

    def _choose_number_column(self, table, excluded=()):
        return self.random.choice([column for column in self.columns[table]
                                   if column not in [*TEXT_COLUMNS, *excluded]])

    def _choose_columns(self, table):
        return ", ".join(self.random.sample(self.columns[table], self.random.randint(1, 2))
                         if self._draw(0.5) else self.columns[table])

    def _make_returning(self, table):
        return f" RETURNING {self._choose_columns(table)}" * self._draw(0.4)

    def _make_condition(self, table):
        """Return a condition, and whether it selects at most one row."""
        unique_paths = [PRIMARY_KEYS[table]] + [["phone"]] * (table == "account")
        paths = [(columns, "") for columns in 2 * unique_paths if columns]
        paths += [index[1:] for index in INDEXES.values() if index[0] == table]
        columns, predicate = self.random.choice(paths)
        length = len(columns) if self._draw(0.55) else self.random.randrange(len(columns))
        sample_index = self._choose_sample()
        terms = [f"{column} = {make_placeholder(table, column, sample_index)}"
                 for column in columns[:length]]
        if length == 0 or (length < len(columns) and self._draw(0.5)):
            form = self.random.choice(["< {}", "<= {}", "> {}", ">= {}", "BETWEEN {} AND {}",
                                       "IN ({}, {})", "IS NULL"])
            values = [self._make_value(table, columns[length]) for _ in range(2)]
            terms.append(f"{columns[length]} {form.format(*values)}")
        terms += [predicate] * (bool(predicate) and self._draw(0.8))
        terms += [f"{self._choose_number_column(table)} % 3 <> 0"] * self._draw(0.2)
        return (" AND ".join(f"{table}.{term}" for term in terms),
                length == len(columns) and columns in unique_paths)

    def _make_select(self, table):
        source = f"FROM {table} WHERE {self._make_condition(table)[0]}"
        if self._draw(0.25):
            column = self._choose_number_column(table)
            return f"SELECT count(*), sum({column}), min({column}) {source}"
        query = f"SELECT {self._choose_columns(table)} {source}"
        if self._draw(0.5):
            return query + " FOR UPDATE" * self._draw(0.1)
        order = self.random.choice([[], *(columns for owner, columns, _ in INDEXES.values()
                                          if owner == table)])
        direction = self.random.choice(["", " DESC"])
        keys = dict.fromkeys(order + (PRIMARY_KEYS[table] or self.columns[table]))
        return (f"{query} ORDER BY {', '.join(key + direction for key in keys)} "
                f"LIMIT {self.random.randint(1, 5)}{' OFFSET 1' * self._draw(0.2)}")

    def _make_assignments(self, table, is_single_row):
        columns = [column for column in self.columns[table] if column not in PRIMARY_KEYS[table]
                   and (is_single_row or column not in UNIQUE_COLUMNS)]
        assignments = {}
        for column in self.random.choices(columns, k=2):
            value = make_placeholder(table, column, self.random.randrange(1, SAMPLE_COUNT))
            if column not in TEXT_COLUMNS and self._draw(0.6):
                value = (f"({table}.{column} {self.random.choice('++-')} {value}) "
                         f"% {DOMAIN_SIZES.get(column, 100)}")
            assignments[column] = f"{column} = {value}"
        return ", ".join(assignments.values())

    def _make_update(self, table):
        condition, is_single_row = self._make_condition(table)
        return (f"UPDATE {table} SET {self._make_assignments(table, is_single_row)} "
                f"WHERE {condition}{self._make_returning(table)}")

    def _make_delete(self, table):
        condition, is_single_row = self._make_condition(table)
        if not is_single_row and table != "bill":
            condition += f" AND {self._choose_number_column(table)} % 4 = 1"
        return f"DELETE FROM {table} WHERE {condition}{self._make_returning(table)}"

    def _make_values(self, table, sample_indexes):
        columns = [column for index, column in enumerate(self.columns[table])
                   if index < 2 or self._draw(0.85)]
        rows = ", ".join(f"({', '.join(make_placeholder(table, name, index) for name in columns)})"
                         for index in sample_indexes)
        return f"INSERT INTO {table} ({', '.join(columns)}) VALUES {rows}"

    def _make_insert(self, table):
        sql = self._make_values(table, [self.random.choice([0, 2, 2, 3])])
        if self._draw(0.25):
            sql += " ON CONFLICT DO NOTHING"
        elif PRIMARY_KEYS[table] and self._draw(0.8):
            target = ["phone"] if table == "account" and self._draw(0.2) else PRIMARY_KEYS[table]
            column = self.columns[table][-1]
            sql += f" ON CONFLICT ({', '.join(target)}) DO UPDATE SET " + self.random.choice(
                [self._make_assignments(table, True), f"{column} = excluded.{column}"])
        return sql + self._make_returning(table)

    def make_bulk_insert(self, table):
        """Exceed the 16 written rows at which the engine changes how it finds own writes."""
        sample_indexes = range(FIRST_NEW_SAMPLE, self.random.randint(20, 40))
        return self._make_values(table, sample_indexes) + " ON CONFLICT DO NOTHING"

    def _make_bill(self, table):
        return (f"INSERT INTO bill (account, amount) SELECT count(*) % 24, "
                f"sum({self._choose_number_column(table)}) % 1000 FROM {table} "
                f"WHERE {self._make_condition(table)[0]}{self._make_returning('bill')}")

    def _make_reference(self, table):
        """Return another table, and a condition that selects its row for a row of `table`."""
        other = self.random.choice([name for name in COLUMNS if name not in (table, "bill")])
        return other, " AND ".join(
            f"{other}.{key} = {table}.{self._choose_number_column(table)} % {DOMAIN_SIZES[key]}"
            for key in PRIMARY_KEYS[other])

    def _make_join(self, table):
        other, reference = self._make_reference(table)
        if self._draw(0.4):
            other = "call"
            reference = f"call.account = {table}.{self._choose_number_column(table)}"
        reference = re.sub(rf"\b{other}\.(\w+) =", r"joined.\1 =", reference)
        return (f"SELECT {table}.{self._choose_number_column(table)}, "
                f"joined.{self.random.choice(self.columns[other])} FROM {table} "
                f"{self.random.choice(['', 'LEFT '])}JOIN {other} joined ON {reference} "
                f"WHERE {self._make_condition(table)[0]}")

    def _make_joined_write(self, table):
        condition, is_single_row = self._make_condition(table)
        if not is_single_row:
            return self._make_update(table)
        other, reference = self._make_reference(table)
        column = self._choose_number_column(other, [*PRIMARY_KEYS[other], *UNIQUE_COLUMNS])
        update = (f"UPDATE {other} SET {column} = ({other}.{column} + "
                  f"{table}.{self._choose_number_column(table)}) % {DOMAIN_SIZES.get(column, 100)} "
                  f"FROM {table} WHERE {condition} AND {reference} RETURNING {other}.{column}")
        return self.random.choice([
            update, f"DELETE FROM {other} USING {table} WHERE {condition} AND {reference}",
            f"WITH changed AS ({update}) INSERT INTO bill (account, amount) "
            f"SELECT 1, {column} FROM changed RETURNING amount"])


class SlicedTransactionGenerator(TransactionGenerator):
    """Adds handlers, locking clauses, failing reads, and statements of a few rows in slices."""

    DEFINITIONS = [
        "CREATE TABLE ballast (number int)",
        "CREATE OR REPLACE FUNCTION count_call(key int) RETURNS int LANGUAGE sql AS "
        "'INSERT INTO counter VALUES (key, 0, 1) ON CONFLICT (id) DO UPDATE "
        "SET total = coalesce(counter.total, 0) + 1 RETURNING id'"]
    # The rows of this query make the whole statement a large one.
    BALLAST = "WITH added AS (INSERT INTO ballast SELECT generate_series(1, 2049))"

    def generate_shape(self):
        shape = []
        for sql in super().generate_shape()[:7]:
            shape.append(self.random.choices(
                [sql, self._make_large(sql), self._make_handled(sql)], [3, 3, 2])[0])
            if self._draw(0.4):
                shape.append(self.random.choice([self._make_locking_read, self._make_failing_read])(
                    self.random.choice(list(COLUMNS))))
        return shape

    def _make_large(self, sql):
        if sql.startswith("WITH"):
            return f"{self.BALLAST}, {sql.removeprefix('WITH')}"
        return f"{self.BALLAST} {sql}"

    def _make_handled(self, sql):
        if sql.startswith("WITH"):
            return sql
        sql = re.sub("^SELECT", "PERFORM", sql.split(" RETURNING")[0])
        failing_read = self._make_failing_read(self.random.choice(list(COLUMNS)))
        return (f"DO $$ BEGIN {sql}; {failing_read.replace('SELECT', 'PERFORM')}; "
                "EXCEPTION WHEN integrity_constraint_violation OR division_by_zero THEN "
                "PERFORM count_call(99); END $$")

    def _make_locking_read(self, table):
        condition = self._make_condition(table)[0]
        if table == "account" and self._draw(0.6):
            condition = f"id = (SELECT count_call({self.random.randrange(DOMAIN_SIZES['id'])}))"
        return (f"SELECT {self._choose_columns(table)} FROM {table} WHERE {condition} "
                f"FOR UPDATE {self.random.choice(['', 'NOWAIT', 'SKIP LOCKED'])}")

    def _make_failing_read(self, table):
        return (f"SELECT 60 / ({self._choose_number_column(table)}::int % 5) FROM {table} "
                f"WHERE {self._make_condition(table)[0]}")
