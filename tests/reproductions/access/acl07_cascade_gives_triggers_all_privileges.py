"""ACL07: a function's statements need the caller's privileges, unless it is SECURITY DEFINER
(PRIV3).

An ordinary trigger of `top_up` credits `account` and reports its PIN. The user has no privilege on
`account`, so its DELETE of a top-up fails with 42501. Its DELETE of the parent row cascades, and
the trigger then runs with all privileges. Control: the direct DELETE.
"""

from reproductions.access.support import Gateway, add_user
from reproductions.common import run_reproduction, start_cluster


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        user = add_user(cluster, "shop")
        gateway = Gateway(cluster)
        admin = gateway.connect()
        admin.execute(
            "CREATE TABLE account (id int PRIMARY KEY, balance int, pin text)",
            "INSERT INTO account VALUES (1, 100, 'PIN-4711')",
            "CREATE TABLE basket (id int PRIMARY KEY)",
            "CREATE TABLE top_up (id int PRIMARY KEY, basket_id int REFERENCES basket "
            "ON DELETE CASCADE, account_id int, amount int)",
            "CREATE FUNCTION refund() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE p text; BEGIN "
            "UPDATE account SET balance = balance + OLD.amount WHERE id = OLD.account_id "
            "RETURNING pin INTO p; RAISE NOTICE 'refunded %', p; RETURN NULL; END $$",
            "CREATE TRIGGER refund AFTER DELETE ON top_up FOR EACH ROW EXECUTE FUNCTION refund()",
            "GRANT ALL ON basket, top_up TO shop")
        connection = gateway.connect(user)
        notices = []
        connection.driver.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        connection.execute("INSERT INTO basket VALUES (1)",
                           "INSERT INTO top_up VALUES (1, 1, 1, 5000)")
        answer = connection.attempt(
            f"DELETE FROM {'top_up' if is_control else 'basket'} WHERE id = 1")
        balance = admin.query_integer("SELECT balance FROM account")
    return balance == 100 and not notices, (
        f"expected 42501 and the balance 100, got {answer}, {balance} and the notices {notices}")


run_reproduction(check_promise)
