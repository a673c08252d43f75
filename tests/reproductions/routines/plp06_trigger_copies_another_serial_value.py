"""PLP6. TRG1, TRG2: a BEFORE trigger that reads a field of NEW gets the value that is stored.

`NEW.root_id := coalesce(NEW.root_id, NEW.id)` takes a second value of the sequence if the columns
differ in type, so the row refers to another ID. A random default is computed twice likewise.
The control gives both columns one type, which the gateway refuses with 0A000, or inserts the value.
"""

from reproductions.routines.support import run_cases


def make_steps(table, source_type, copy_type, insertion):
    return [
        f"CREATE TABLE {table} (number int PRIMARY KEY, source {source_type}, copy {copy_type})",
        f"""CREATE FUNCTION fill_{table}() RETURNS trigger LANGUAGE plpgsql AS $$
            BEGIN NEW.copy := coalesce(NEW.copy, NEW.source); RETURN NEW; END $$""",
        f"CREATE TRIGGER fill BEFORE INSERT ON {table} FOR EACH ROW "
        f"EXECUTE FUNCTION fill_{table}()",
        f"INSERT INTO {table} {insertion}",
        (f"SELECT count(*) FROM {table} WHERE copy = source", ["3"]),
    ]


WITH_DEFAULTS = "(number) VALUES (1), (2), (3)"
RANDOM_CODE = "varchar(32) DEFAULT md5(random()::text)"
run_cases({"correct copies of a serial": make_steps("account", "serial", "bigint", WITH_DEFAULTS),
           "correct copies of a code": make_steps("voucher", RANDOM_CODE, "text", WITH_DEFAULTS)},
          {"equal types": make_steps("account", "serial", "int", WITH_DEFAULTS),
           "inserted values": make_steps("voucher", "serial", "bigint",
                                         "(number, source) VALUES (1, 7), (2, 8), (3, 9)")})
