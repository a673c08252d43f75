"""KB17: nothing is accepted and then ignored, so pg_notify delivers its message or gets 0A000.

LISTEN is refused, so no session can receive a notification, but pg_notify succeeds. Control: the
message is sent with NOTIFY.
"""

from reproductions.routines.support import UNSUPPORTED, run_reproduction


def check_promise(environment):
    connection = environment.connect()
    payloads = []
    connection.driver.add_notify_handler(lambda notification: payloads.append(notification.payload))
    print("LISTEN:", connection.attempt("LISTEN tariff"))
    answer = connection.attempt("NOTIFY tariff, 'changed'" if environment.is_control
                                else "SELECT pg_notify('tariff', 'changed')")
    connection.driver.execute("SELECT 1")  # It dispatches the received notifications.
    return answer.sqlstate == UNSUPPORTED or payloads == ["changed"], (
        f"expected {UNSUPPORTED} or a notification, got {answer} and the payloads {payloads}")


run_reproduction(check_promise)
