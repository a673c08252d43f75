"""CHK44. SQL2: the violation of an added check has PostgreSQL's message.

Programs and SQLERRM handlers identify the constraint by it, and 0.5.0 had it. The control's
check is NOT VALID, so the gateway evaluates it.
"""

import psycopg

from reproductions.routines.support import run_reproduction

EXPECTED = 'new row for relation "account" violates check constraint "positive"'


def check_promise(environment):
    connection = environment.connect()
    connection.execute("CREATE TABLE account (id int PRIMARY KEY, balance int)",
                       "ALTER TABLE account ADD CONSTRAINT positive CHECK (balance > 0) "
                       + ("NOT VALID" if environment.is_control else ""))
    message = None
    try:
        connection.driver.execute("INSERT INTO account VALUES (1, -1)")
    except psycopg.errors.CheckViolation as error:
        message = error.diag.message_primary
    return message == EXPECTED, f"expected {EXPECTED}, got {message}"


run_reproduction(check_promise)
