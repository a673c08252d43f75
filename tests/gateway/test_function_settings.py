"""set_config within a function applies to its later statements, and a handler undoes it."""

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
