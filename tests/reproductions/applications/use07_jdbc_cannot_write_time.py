"""USE7: JDBC's setTime writes a `time` column.

The driver sends "08:30:00+00", and PostgreSQL ignores the offset. Control: a LocalTime.
"""

from reproductions.applications.support import Gateway, run_java, start_cluster
from reproductions.common import run_reproduction

STATEMENTS = """
      statement.execute("CREATE TABLE tariff (id int PRIMARY KEY, peak_start time)");
      PreparedStatement insertion =
          connection.prepareStatement("INSERT INTO tariff VALUES (1, ?) RETURNING peak_start");
      insertion.%s;
      ResultSet rows = insertion.executeQuery();
      rows.next();
      System.out.println(rows.getString(1));
"""


def check_promise(directory, is_control):
    setter = ("setObject(1, java.time.LocalTime.of(8, 30))" if is_control
              else 'setTime(1, Time.valueOf("08:30:00"))')
    with start_cluster(directory) as cluster:
        gateway = Gateway(cluster)
        output = run_java(directory, gateway.port, gateway.password, STATEMENTS % setter)
    return output == "08:30:00", f"expected 08:30:00; got {output}"


run_reproduction(check_promise)
