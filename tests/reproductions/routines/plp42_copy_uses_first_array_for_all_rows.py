"""PLP42. TYPE4, TRG2: COPY computes a generated column and a trigger's field from each row.

`= ANY (array_column)` uses the array of the first copied row for all rows. Every subscriber is
stored with the roaming option and the fee of the first one. The control uses the operator @>.
"""

from reproductions.routines.support import check_copied_rows, run_reproduction


def check_promise(environment):
    condition = "{} @> '{{roaming}}'" if environment.is_control else "'roaming' = ANY ({})"
    return check_copied_rows(environment, [
        "CREATE TABLE subscriber (id int PRIMARY KEY, options text[], fee int, "
        f"may_roam boolean GENERATED ALWAYS AS ({condition.format('options')}) STORED)",
        f"""CREATE FUNCTION set_fee() RETURNS trigger LANGUAGE plpgsql AS $$
            BEGIN
              IF {condition.format('NEW.options')} THEN NEW.fee := 15; ELSE NEW.fee := 10; END IF;
              RETURN NEW;
            END $$""",
        "CREATE TRIGGER set_fee BEFORE INSERT ON subscriber FOR EACH ROW "
        "EXECUTE FUNCTION set_fee()",
    ], "subscriber (id, options)", ["1\t{roaming}", "2\t{voicemail}", "3\t{}"],
        "SELECT may_roam, fee FROM subscriber ORDER BY id", ["t|15", "f|10", "f|10"])


run_reproduction(check_promise)
