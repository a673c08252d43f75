"""A statement on many rows commits beside the inserts of another gateway."""

import pytest

from gateway.sessions import open_connection
from gateway.test_range_conflicts import FUNCTION_UPDATE, create_items, run_beside_inserts
from harness.sql_servers import open_gateway


@pytest.mark.xfail(reason="GW29: an UPDATE with a function of a column cannot delay other gateways",
                   raises=AssertionError, strict=False)
def test_update_with_a_function_beside_inserts_of_another_gateway(cluster):
    with (open_gateway(cluster) as server, open_connection(server) as updater,
          open_gateway(cluster) as other_server, open_connection(other_server) as inserter):
        create_items(server)
        assert run_beside_inserts(updater, inserter, FUNCTION_UPDATE)["sqlstate"] is None
