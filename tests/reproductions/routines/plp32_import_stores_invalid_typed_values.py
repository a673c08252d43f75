"""PLP32 (KB19). TX8, TYPE1: every written value obeys its column type, also through import.

The import stores a jsonb value that is not JSON, a time of 277 hours, and bytes that SQL reads as
null in NOT NULL interval and array columns. Each later query of that JSON column fails. Valid jsonb
is not normalized, and keeps a duplicate key. The control imports valid values in normal form.
"""

from reproductions.routines.support import run_reproduction

# The type, the CSV field, that of the control, and the condition that each stored row must meet.
COLUMNS = {
    "invalid_json": ("jsonb", "{broken", '"{""a"": 1}"', "value ->> 'a' IS NOT NULL"),
    "duplicate_key": ("jsonb", '"{""a"":1,""a"":2}"', '"{""a"": 2}"',
                      """value::text = '{"a": 2}'"""),
    "excessive_time": ("time", "999999999999", "3600000000", "value <= '24:00'"),
    "invalid_interval": ("interval", r"\x01", None, "value IS NOT NULL"),
    "invalid_array": ("text[]", r"\x0102", None, "value IS NOT NULL"),
}


def check_promise(environment):
    connection = environment.connect()
    failures = []
    for table, (column_type, field, control_field, condition) in COLUMNS.items():
        if (field := control_field if environment.is_control else field) is None:
            continue
        connection.execute(
            f"CREATE TABLE {table} (id int PRIMARY KEY, value {column_type} NOT NULL)")
        path = environment.directory / f"{table}.csv"
        path.write_text(f"id,value\n1,{field}\n")
        result = environment.cluster.run_command("import", table, path, check=False)
        answer = connection.attempt(f"SELECT {condition} FROM {table}")
        if not answer.matches(["t"] if result.returncode == 0 else []):
            failures.append(table)
            print(f"{table}: import exited with code {result.returncode}, the row is",
                  connection.attempt(f"SELECT value FROM {table}"), f"and {condition} is {answer}")
    return not failures, f"expected 0 invalid stored values, got {len(failures)}: {failures}"


run_reproduction(check_promise)
