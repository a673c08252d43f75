"""PLP4. TRG1, TRG3: a BEFORE trigger's result decides the write, or CREATE TRIGGER refuses it.

A BEFORE UPDATE OR DELETE trigger that mentions TG_OP is accepted as a check, and its result is
ignored. `RETURN OLD` does not keep a closed invoice, and a null result does not skip its DELETE.
The control raises an error instead.
"""

from reproductions.routines.support import run_cases


def make_steps(table, body, write, expected_answer):
    return [
        f"CREATE TABLE {table} (id int PRIMARY KEY, amount int, is_closed boolean)",
        f"INSERT INTO {table} VALUES (1, 100, true)",
        f"CREATE FUNCTION protect_{table}() RETURNS trigger LANGUAGE plpgsql AS $$ {body} $$",
        f"CREATE TRIGGER protect BEFORE UPDATE OR DELETE ON {table} FOR EACH ROW "
        f"EXECUTE FUNCTION protect_{table}()",
        (write, expected_answer),
        (f"SELECT id, amount FROM {table}", ["1|100"]),
    ]


def make_cases(keep_row, skip_delete, expected_answer):
    return {
        "closed invoice after UPDATE": make_steps("invoice", f"""
            BEGIN
              IF TG_OP = 'DELETE' THEN RETURN OLD; END IF;
              IF OLD.is_closed THEN {keep_row}; END IF;
              RETURN NEW;
            END""", "UPDATE invoice SET amount = 0 WHERE id = 1", expected_answer),
        # NEW is null in a DELETE.
        "closed receipt after DELETE": make_steps("receipt", f"""
            BEGIN
              IF TG_OP = 'DELETE' AND NOT OLD.is_closed THEN RETURN OLD; END IF;
              {skip_delete};
            END""", "DELETE FROM receipt WHERE id = 1", expected_answer),
    }


run_cases(make_cases("RETURN OLD", "RETURN NEW", []),
          make_cases("RAISE 'closed'", "RAISE 'closed'", "P0001"))
