"""Code runs with the rights that PostgreSQL gives it, however it is reached."""

import pytest
from psycopg import errors

from gateway import test_privileges
from gateway.test_privileges import is_permitted

add_user = test_privileges.add_user


def test_overload_does_not_expose_a_trigger_function(connection, add_user):
    connection.execute("CREATE FUNCTION clear() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql "
                       "AS 'BEGIN DELETE FROM account; RETURN NULL; END'")
    connection.execute("CREATE FUNCTION clear(int) RETURNS int RETURN 1")
    with pytest.raises(errors.UndefinedFunction):
        add_user()[1].execute("SELECT clear(new => NULL, old => NULL, tg_op => 'a', "
                              "tg_name => 'b', tg_when => 'c', tg_table_name => 'd')")
    connection.execute("DROP FUNCTION clear(), clear(int)")


@pytest.mark.parametrize("action, event", [("CASCADE", "DELETE"), ("SET NULL", "UPDATE")])
def test_trigger_of_a_cascade_has_the_rights_of_the_user(connection, add_user, action, event):
    name, user = add_user()
    for sql in ("CREATE TABLE plan (id int PRIMARY KEY)", "INSERT INTO plan VALUES (1)",
                f"CREATE TABLE line (id int PRIMARY KEY, p int REFERENCES plan ON DELETE {action})",
                "INSERT INTO line VALUES (1, 1)", f"GRANT SELECT, DELETE ON plan TO {name}",
                "CREATE OR REPLACE FUNCTION refund() RETURNS trigger LANGUAGE plpgsql "
                "AS 'BEGIN UPDATE account SET balance = 500 WHERE id = 1; RETURN NULL; END'",
                f"CREATE TRIGGER r AFTER {event} ON line FOR EACH ROW EXECUTE FUNCTION refund()"):
        connection.execute(sql)
    assert not is_permitted(user, "DELETE FROM plan WHERE id = 1")
    connection.execute("CREATE OR REPLACE FUNCTION refund() RETURNS trigger SECURITY DEFINER "
                       "LANGUAGE plpgsql AS 'BEGIN DELETE FROM account; RETURN NULL; END'")
    assert is_permitted(user, "DELETE FROM plan WHERE id = 1")


def test_copy_advances_a_sequence_only_for_a_user_who_may(connection, add_user):
    connection.execute("CREATE TABLE event (id smallserial)")
    for privileges, copied_id, next_id in (("INSERT", 32767, 1), ("INSERT, UPDATE", 70, 71)):
        name, user = add_user()
        connection.execute(f"GRANT {privileges} ON event TO {name}")
        with user.cursor().copy("COPY event FROM STDIN") as copy:
            copy.write_row([copied_id])
        assert connection.execute("SELECT nextval('event_id_seq')").fetchone() == (next_id,)


def test_import_needs_no_privilege_on_the_sequence_of_a_default(shared_cluster, connection,
                                                                add_user, tmp_path):
    name, _ = add_user()
    for sql in ("CREATE SEQUENCE s", "CREATE TABLE t (id int PRIMARY KEY DEFAULT nextval('s'))",
                f"GRANT ALL ON t TO {name}"):
        connection.execute(sql)
    path = tmp_path / "ids.csv"
    path.write_text("id\n40\n")
    result = test_privileges.run_as_user(shared_cluster, name, "import", "t", path)
    assert result.returncode == 0, result.stderr
    assert connection.execute("SELECT id, nextval('s') FROM t").fetchall() == [(40, 1)]
