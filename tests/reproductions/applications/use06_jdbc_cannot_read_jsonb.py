"""USE6: JDBC's getObject and ResultSetMetaData work for columns of jsonb, interval and inet.

The driver looks up these types in pg_type. Its query fails, which also aborts the transaction.
Control: the same program on PostgreSQL 15.
"""

import contextlib

from reproductions.applications.support import Gateway, open_reference, run_java, start_cluster
from reproductions.common import run_reproduction

STATEMENTS = """
      statement.execute(
          "CREATE TABLE plan (id int PRIMARY KEY, options jsonb, step interval, address inet)");
      statement.execute("INSERT INTO plan VALUES (1, '[1]', '1 day', '10.0.0.1')");
      for (String column : new String[] {"options", "step", "address"}) {
        try (ResultSet rows = statement.executeQuery("SELECT " + column + " FROM plan")) {
          rows.next();
          System.out.print(rows.getObject(1).getClass().getSimpleName() + " ");
        } catch (SQLException error) {
          System.err.println(error.getMessage());
          System.out.print(error.getSQLState() + " ");
        }
      }
"""


def check_promise(directory, is_control):
    with contextlib.ExitStack() as cleanup:
        server = (cleanup.enter_context(open_reference()) if is_control
                  else Gateway(cleanup.enter_context(start_cluster(directory))))
        output = run_java(directory, server.port, server.password, STATEMENTS)
    expected = "PGobject PGInterval PGobject"
    return output == expected, (
        f"getObject of jsonb, interval and inet: expected {expected}; got {output}")


run_reproduction(check_promise)
