"""PLP9 (KB18). TRG1, TRG3, SQL2: a BEFORE trigger checks the row before it is written.

A BEFORE trigger that raises runs after the write. A function that it calls then reads the new row,
its WHEN and its fields have the values of later assignments, and ON CONFLICT DO NOTHING skips it.
Forbidden writes commit, and a permitted one fails. The control omits each of those dependencies.
"""

from reproductions.routines.support import SUCCESS, run_cases

SETUP = [
    *(f"CREATE TABLE {table} (id int PRIMARY KEY, value int)"
      for table in ("tariff", "session", "account", "top_up", "usage")),
    *(f"INSERT INTO {table} VALUES (1, 10)" for table in ("tariff", "session", "account", "usage")),
    "CREATE FUNCTION get_price(p_id int) RETURNS int LANGUAGE sql "
    "AS 'SELECT value FROM tariff WHERE id = p_id'",
    "CREATE FUNCTION count_sessions() RETURNS bigint LANGUAGE sql "
    "AS 'SELECT count(*) FROM session'",
]


def define_trigger(name, event, statements, condition=""):
    return [f"CREATE FUNCTION {name}() RETURNS trigger LANGUAGE plpgsql "
            f"AS $$ BEGIN {statements} RETURN NEW; END $$",
            f"CREATE TRIGGER {name} BEFORE {event} FOR EACH ROW {condition} "
            f"EXECUTE FUNCTION {name}()"]


def raise_if(condition):
    return f"IF {condition} THEN RAISE 'forbidden'; END IF;"


def make_cases(is_control):
    old_price = "OLD.value" if is_control else "get_price(NEW.id)"
    session_count = "NEW.id - 1" if is_control else "count_sessions()"
    clamp = "" if is_control else "NEW.value := greatest(NEW.value, 0);"
    return {
        "price above twice the stored price": [
            *define_trigger("limit_price", "UPDATE ON tariff",
                            raise_if(f"NEW.value > 2 * {old_price}")),
            ("UPDATE tariff SET value = 1000 WHERE id = 1", "P0001")],
        "second of two permitted sessions": [
            *define_trigger("limit_sessions", "INSERT ON session",
                            raise_if(f"{session_count} >= 2")),
            ("INSERT INTO session VALUES (2, 10)", SUCCESS)],
        "overdraft that a later trigger clamps": [
            *define_trigger("a_check", "UPDATE ON account", raise_if("NEW.value < 0")),
            *define_trigger("b_clamp", "UPDATE ON account", clamp),
            ("UPDATE account SET value = value - 50 WHERE id = 1", "P0001")],
        "WHEN of an assigned field": [
            *define_trigger("fill_value", "INSERT ON top_up",
                            "NEW.value := 5;" + raise_if("NEW.id < 0"),
                            "" if is_control else "WHEN (NEW.value IS NULL)"),
            ("INSERT INTO top_up VALUES (-1, NULL)", "P0001")],
        "invalid row with ON CONFLICT DO NOTHING": [
            *define_trigger("check_usage", "INSERT ON usage", raise_if("NEW.value < 0")),
            (f"INSERT INTO usage VALUES ({2 if is_control else 1}, -1) ON CONFLICT DO NOTHING",
             "P0001")],
    }


run_cases(make_cases(False), make_cases(True), SETUP)
