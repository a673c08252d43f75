"""PLP39. TYPE1, SQL3: an array in the binary format keeps its subscripts, or is refused.

The lower bound of a parameter is ignored, so each subscript of hourly rates that start at 0 selects
the previous hour's rate. The control's array starts at 1.
"""

import struct

from reproductions.routines.support import UNSUPPORTED, run_reproduction

INTEGER_OID, INTEGER_ARRAY_OID = 23, 1007
RATES = (10, 20, 30)


def check_promise(environment):
    connection = environment.connect()
    connection.execute("CREATE TABLE tariff (id int PRIMARY KEY, rates int[])")
    lower_bound = 1 if environment.is_control else 0
    array = struct.pack(">5i", 1, 0, INTEGER_OID, len(RATES), lower_bound) + b"".join(
        struct.pack(">2i", 4, rate) for rate in RATES)
    result = connection.driver.pgconn.exec_params(
        b"INSERT INTO tariff VALUES (1, $1)", [array], [INTEGER_ARRAY_OID], [1])
    if result.error_field(ord("C")) == UNSUPPORTED.encode():
        return True, "expected the rate or a refusal, got 0A000"
    rates = connection.execute("SELECT rates[1] FROM tariff")
    expected = [str(RATES[1 - lower_bound])]
    return rates == expected, f"expected rates[1] to be {expected}, got {rates}"


run_reproduction(check_promise)
