"""USE8: JDBC's CallableStatement calls a procedure that has an OUT parameter.

The driver declares that parameter as void, which PostgreSQL keeps in a CALL. Control: INOUT.
"""

from reproductions.applications.support import Gateway, run_java, start_cluster
from reproductions.common import run_reproduction

STATEMENTS = """
      statement.execute("CREATE PROCEDURE rate_call(seconds bigint, %s price bigint) "
                        + "LANGUAGE plpgsql AS $$ BEGIN price := seconds * 3; END $$");
      CallableStatement call = connection.prepareCall("CALL rate_call(?, ?)");
      call.setLong(1, 60);
      %s
      call.registerOutParameter(2, Types.BIGINT);
      call.execute();
      System.out.println(call.getLong(2));
"""


def check_promise(directory, is_control):
    source = STATEMENTS % (("INOUT", "call.setLong(2, 0);") if is_control else ("OUT", ""))
    with start_cluster(directory) as cluster:
        gateway = Gateway(cluster)
        output = run_java(directory, gateway.port, gateway.password, source)
    return output == "180", f"expected 180; got {output}"


run_reproduction(check_promise)
