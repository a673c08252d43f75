"""set_config applies to the rest of its statement and function, and a handler undoes it."""

import pytest

LOCAL_TIME = "(timestamptz '2023-06-30 22:10+00')::timestamp::text"


@pytest.mark.parametrize("is_local", ["true", "false"])
def test_time_zone_follows_the_blocks_of_a_function(routines, compare, is_local):
    compare("SET TIME ZONE 'UTC'")
    routines.define(f"""CREATE FUNCTION list_times() RETURNS SETOF text LANGUAGE plpgsql AS $$
        BEGIN
          PERFORM set_config('TimeZone', 'Europe/Paris', {is_local});
          RETURN NEXT {LOCAL_TIME};
          BEGIN
            PERFORM set_config('TimeZone', 'Asia/Seoul', {is_local});
            BEGIN
              PERFORM set_config('application_name', 'inner', {is_local});
            EXCEPTION WHEN OTHERS THEN
            END;
            RETURN NEXT {LOCAL_TIME};
            RAISE 'failed';
          EXCEPTION WHEN OTHERS THEN
            RETURN NEXT 'handler ' || {LOCAL_TIME} || current_setting('application_name');
          END;
        END $$""")
    compare("SELECT * FROM list_times()", "SHOW TimeZone", "SHOW application_name")


@pytest.mark.parametrize("call", [
    "set_config('TimeZone', 'Asia/Seoul', true)", "set_zone('Asia/Seoul')",
    "(SELECT set_zone('Asia/Seoul'))"])
def test_time_zone_applies_to_the_rest_of_the_calling_statement(routines, compare, call):
    compare("SET TIME ZONE 'UTC'")
    routines.define("""
CREATE TABLE visit (id int PRIMARY KEY, start timestamptz, day date, zone text);
INSERT INTO visit VALUES (1, '2023-06-30 22:10+00');
CREATE FUNCTION set_zone(text) RETURNS text LANGUAGE sql
AS $$ SELECT set_config('TimeZone', $1, true) $$""")
    compare(f"SELECT start::date, {call}, start::date, start::text, start FROM visit",
            f"SELECT start::date, extract(hour FROM start) FROM visit WHERE {call} <> ''",
            f"UPDATE visit SET zone = {call} RETURNING start::timestamp",
            f"UPDATE visit SET day = CASE WHEN {call} <> '' THEN start END RETURNING day",
            "SELECT start::date FROM visit")
