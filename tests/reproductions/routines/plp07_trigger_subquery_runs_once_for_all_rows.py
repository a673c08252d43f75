"""PLP7. TRG1, SEQ1: a row trigger's statements run for each row.

With `NEW.number := (SELECT nextval(...))`, all rows of one statement get the same number, because
the gateway inlines the assignment and caches its uncorrelated subquery. The same holds for
`(SELECT gen_random_uuid())`. The control calls the functions without a subquery.
"""

from reproductions.routines.support import run_cases

SETUP = ["CREATE SEQUENCE invoice_number", "CREATE TABLE account (id int PRIMARY KEY)",
         "INSERT INTO account SELECT generate_series(1, 50)"]


def make_cases(template):
    def make_steps(table, column_type, value):
        return [
            f"CREATE TABLE {table} (account_id int PRIMARY KEY, number {column_type})",
            f"""CREATE FUNCTION number_{table}() RETURNS trigger LANGUAGE plpgsql AS $$
                BEGIN NEW.number := {template.format(value)}; RETURN NEW; END $$""",
            f"CREATE TRIGGER assign_number BEFORE INSERT ON {table} FOR EACH ROW "
            f"EXECUTE FUNCTION number_{table}()",
            f"INSERT INTO {table} (account_id) SELECT id FROM account",
            (f"SELECT count(DISTINCT number) FROM {table}", ["50"])]

    return {"distinct invoice numbers": make_steps("invoice", "bigint",
                                                   "nextval('invoice_number')"),
            "distinct voucher codes": make_steps("voucher", "uuid", "gen_random_uuid()")}


run_cases(make_cases("(SELECT {})"), make_cases("{}"), SETUP)
