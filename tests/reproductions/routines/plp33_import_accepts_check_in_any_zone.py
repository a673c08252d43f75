"""PLP33 (KB21). TX9: import stores no row that violates a CHECK.

With `--time-zone UTC`, a call at noon on 31 January is imported with the billing day 1 February,
because some zone satisfies `start_time::date = billing_day`. Each UPDATE of that row then fails.
The control has a billing day that no zone permits.
"""

from reproductions.routines.support import run_reproduction


def check_promise(environment):
    connection = environment.connect()
    connection.execute("CREATE TABLE call (id int PRIMARY KEY, start_time timestamptz, "
                       "billing_day date, price int, CHECK (start_time::date = billing_day))")
    path = environment.directory / "calls.csv"
    day = "2024-02-05" if environment.is_control else "2024-02-01"
    path.write_text(f"id,start_time,billing_day\n1,2024-01-31 12:00:00,{day}\n")
    result = environment.cluster.run_command("import", "call", path, "--time-zone", "UTC",
                                             check=False)
    print(f"import exited with code {result.returncode}: {result.stderr.strip()[-200:]}")
    print("UPDATE:", connection.attempt("UPDATE call SET price = 1 WHERE id = 1"))
    counts = connection.execute("SELECT count(*) FROM call WHERE start_time::date <> billing_day")
    return counts == ["0"], f"expected 0 rows that violate the CHECK, got {counts[0]}"


run_reproduction(check_promise)
