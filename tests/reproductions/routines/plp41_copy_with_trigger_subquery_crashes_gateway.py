"""PLP41. TRG1, SQL2: row triggers run for each write through a gateway, also for COPY.

COPY of one row ends the gateway with SIGSEGV if a BEFORE INSERT trigger of the table assigns a
subquery or a user's function. All sessions of that gateway end, and each retry ends the next one.
The control's trigger assigns an expression of the row.
"""

from reproductions.routines.support import check_copied_rows, run_reproduction


def check_promise(environment):
    cost = ("10 * NEW.tariff_id" if environment.is_control
            else "(SELECT price FROM tariff WHERE id = NEW.tariff_id)")
    return check_copied_rows(environment, [
        "CREATE TABLE tariff (id int PRIMARY KEY, price int)",
        "INSERT INTO tariff VALUES (1, 10), (2, 20)",
        "CREATE TABLE call (id int PRIMARY KEY, tariff_id int, cost int)",
        "CREATE FUNCTION rate_call() RETURNS trigger LANGUAGE plpgsql "
        f"AS $$ BEGIN NEW.cost := {cost}; RETURN NEW; END $$",
        "CREATE TRIGGER rate BEFORE INSERT ON call FOR EACH ROW EXECUTE FUNCTION rate_call()",
    ], "call (id, tariff_id)", ["1\t1", "2\t2"], "SELECT cost FROM call ORDER BY id", ["10", "20"])


run_reproduction(check_promise)
