"""A service that was written for PostgreSQL runs unmodified, also from its pg_dump and by ORMs."""

import os
import re
import sys
from pathlib import Path

import psycopg
import pytest

from gateway.comparison import Comparison
from gateway.sessions import open_connection
from harness.programs import run_program
from harness.sql_servers import POSTGRES_PROGRAMS, open_gateway

DIRECTORY = Path(__file__).parent
SERVICE = (DIRECTORY / "services/online_charging.sql").read_text()
CALLS = re.findall(r"(?ms)^[A-Z].*?;$",
                   (DIRECTORY / "services/online_charging_calls.sql").read_text())
ENVIRONMENT = os.environ | {"PGOPTIONS": "-c tessdb.autocommit_ddl=on"}


@pytest.fixture
def server(cluster):
    """Return the gateway of a new cluster, because the tests leave types and functions."""
    with open_gateway(cluster) as server:
        yield server


@pytest.mark.parametrize("source", ["script", "dump"])
@pytest.mark.parametrize("uses_blocks", [False, True])
def test_online_charging_matches_postgres(server, postgres, source, uses_blocks):
    postgres.run_psql("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
    postgres.run_psql(r"\i -", input=SERVICE)
    dump = run_program([POSTGRES_PROGRAMS / "pg_dump", "--no-privileges",
                        postgres.get_connection_string()]).stdout
    server.run_psql(r"\i -", input=SERVICE if source == "script" else dump)
    with open_connection(postgres) as reference, open_connection(server) as connection:
        Comparison(reference, connection)(
            *(part for call in CALLS
              for part in (["BEGIN", call, "COMMIT"] if uses_blocks else [call])))
        with pytest.raises(psycopg.errors.GeneratedAlways):
            connection.execute("INSERT INTO rate (id) VALUES (9)")


def test_sqlalchemy_creates_and_uses_tables(server):
    url = f"postgresql://admin:{server.password}@127.0.0.1:{server.port}/postgres"
    assert run_program([sys.executable, DIRECTORY / "applications/sqlalchemy_client.py", url],
                       env=ENVIRONMENT).stdout == "7.00 1 account entry\n"


def test_django_creates_and_uses_a_table(server):
    assert run_program([sys.executable, DIRECTORY / "applications/django_client.py", server.port,
                        server.password], env=ENVIRONMENT).stdout == "7.00 charging_account\n"
