"""ACL10: a column's sequence needs no privilege (PRIV4), and SECURITY DEFINER gives access (PRIV3).

A user with INSERT writes two tables. One has DEFAULT nextval of a named sequence, as pg_dump writes
a serial column. The other has a SECURITY DEFINER BEFORE trigger that reads a tariff. Control: a
serial column, and an AFTER trigger.
"""

from reproductions.access.support import Gateway, add_user
from reproductions.common import run_reproduction, start_cluster


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        user = add_user(cluster, "collector")
        gateway = Gateway(cluster)
        column_type = "bigserial" if is_control else "bigint DEFAULT nextval('invoice_number')"
        gateway.connect().execute(
            "CREATE SEQUENCE invoice_number",
            f"CREATE TABLE invoice (id {column_type} PRIMARY KEY, amount int)",
            "CREATE TABLE tariff (id int PRIMARY KEY, price int)",
            "INSERT INTO tariff VALUES (1, 9)", "CREATE TABLE cdr (id int PRIMARY KEY, price int)",
            "CREATE FUNCTION set_price() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql AS $$ "
            "BEGIN NEW.price := (SELECT t.price FROM tariff t WHERE t.id = 1); RETURN NEW; END $$",
            f"CREATE TRIGGER set_price {'AFTER' if is_control else 'BEFORE'} INSERT ON cdr "
            "FOR EACH ROW EXECUTE FUNCTION set_price()",
            "GRANT INSERT ON invoice, cdr TO collector",
            "GRANT EXECUTE ON FUNCTION set_price TO collector")
        connection = gateway.connect(user)
        answers = [connection.attempt("INSERT INTO invoice (amount) VALUES (5)"),
                   connection.attempt("INSERT INTO cdr (id) VALUES (1)")]
    return all(answer.is_ok for answer in answers), (
        f"expected 2 insertions, got {[str(answer) for answer in answers]}")


run_reproduction(check_promise)
