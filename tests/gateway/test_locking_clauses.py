"""FOR UPDATE with NOWAIT and SKIP LOCKED behaves as in PostgreSQL 15."""

import concurrent.futures

import psycopg
import pytest

from harness.sql_servers import open_gateway

JOBS = """
CREATE TABLE job (id int PRIMARY KEY, code text UNIQUE, state text NOT NULL, priority int);
CREATE INDEX ON job (state, priority);
INSERT INTO job SELECT n, 'c' || n, 'new', 200 - n FROM generate_series(1, 100) n;
CREATE FUNCTION lock_job(p_id int) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  PERFORM 1 FROM job WHERE id = p_id FOR UPDATE NOWAIT;
  RETURN 'locked';
EXCEPTION WHEN lock_not_available THEN RETURN 'busy';
END $$;
"""
NEXT_JOBS = "SELECT id FROM job WHERE state = 'new' ORDER BY priority {} FOR UPDATE SKIP LOCKED"


def test_locked_rows_are_skipped_or_refused(routines, connect, postgres):
    routines.define(JOBS)
    with psycopg.connect(postgres.get_connection_string(), autocommit=True) as reference:
        for owner in reference, connect():
            owner.execute("BEGIN")
            assert len(owner.execute(NEXT_JOBS.format("LIMIT 40")).fetchall()) == 40
            owner.execute("SELECT FROM job WHERE id = 2 FOR UPDATE")
        routines.compare_calls(
            NEXT_JOBS.format("LIMIT 3"), NEXT_JOBS.format("LIMIT 2 OFFSET 5"),
            NEXT_JOBS.format(""), NEXT_JOBS.format("LIMIT 0"),
            "SELECT id * 2, upper(code) FROM job WHERE id IN (1, 2, 3) FOR UPDATE SKIP LOCKED",
            "SELECT id FROM job WHERE code = 'c2' FOR UPDATE SKIP LOCKED",
            "SELECT code FROM job WHERE md5(code) > '4' ORDER BY id % 7, id LIMIT 4 "
            "FOR NO KEY UPDATE SKIP LOCKED",
            f"UPDATE job SET state = 'done' WHERE id = ({NEXT_JOBS.format('LIMIT 1')}) RETURNING *",
            f"WITH j AS ({NEXT_JOBS.format('LIMIT 2')}) DELETE FROM job USING j "
            "WHERE job.id = j.id RETURNING state",
            "SELECT state FROM job WHERE id = 1 FOR UPDATE NOWAIT",
            "SELECT state FROM job WHERE id = 2 FOR UPDATE NOWAIT",
            "SELECT id FROM job WHERE code = 'c2' FOR UPDATE NOWAIT",
            "SELECT a.id FROM job a JOIN job b ON b.id = a.id + 1 WHERE a.id = 1 FOR UPDATE NOWAIT",
            "SELECT id FROM job WHERE id = 999 FOR UPDATE NOWAIT",
            "SELECT lock_job(1)", "SELECT lock_job(2)")
        owner.execute("COMMIT")


def test_workers_take_each_job_once_without_conflicts(routines, connect):
    routines.define(JOBS)

    def take_jobs(connection):
        identifiers = []
        while True:
            with connection.transaction():
                rows = connection.execute(NEXT_JOBS.format("LIMIT 2")).fetchall()
                for row in rows:
                    connection.execute("UPDATE job SET state = 'done' WHERE id = %s", row)
            if not rows:
                return identifiers
            identifiers += [identifier for identifier, in rows]

    with concurrent.futures.ThreadPoolExecutor(6) as pool:
        results = pool.map(take_jobs, [connect() for _ in range(6)])
        assert sorted(sum(results, [])) == list(range(1, 101))


def test_lease_refuses_another_gateway(connect, connection, shared_cluster):
    query = "SELECT id FROM account WHERE id = 1 FOR UPDATE NOWAIT"
    with open_gateway(shared_cluster) as server, psycopg.connect(
            server.get_connection_string(), autocommit=True) as other:
        # A lease ends after 1 s, which a loaded host can exceed between two statements.
        with pytest.raises(psycopg.errors.LockNotAvailable):
            for _ in range(20):
                with connection.transaction():
                    connection.execute("SELECT FROM account WHERE id = 1 FOR UPDATE")
                    other.execute(query)
