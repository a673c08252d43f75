"""PLP19. FN6, SQL2: no handler catches an error that PostgreSQL does not have.

Valid inputs, casts and operators that the gateway lacks fail with 22007, 22P02, 42846 or 42883
instead of 0A000. The usual `EXCEPTION WHEN OTHERS THEN RETURN NULL` of a parsing function turns
them into a null. GW32 lists only the SQLSTATE of some inputs. The control uses supported forms.
"""

from reproductions.routines.support import run_cases

# The input, a supported form of it, the expression, and PostgreSQL's result.
CONVERSIONS = {
    "ISO 8601 duration": ("PT1M30S", "90 seconds", "input::interval", "00:01:30"),
    "time with PM": ("10:00 PM", "22:00", "input::time", "22:00:00"),
    "compact time": ("220000", "22:00", "input::time", "22:00:00"),
    "date with a month's name": ("05 Jan 2024", "2024-01-05", "input::date", "2024-01-05"),
    "cast of an array": ("{1}", None, "input::int[]::text[]", "{1}"),
    "time compared with an interval": ("10:00", None, "input::time < interval '11 hours'", "true"),
}


def make_cases(is_control):
    return {description: [
        f"""CREATE FUNCTION parse{index}(input text) RETURNS text LANGUAGE plpgsql AS $$
            BEGIN RETURN ({expression})::text; EXCEPTION WHEN OTHERS THEN RETURN NULL; END $$""",
        (f"SELECT parse{index}('{supported_text if is_control else text}')", [expected])]
        for index, (description, (text, supported_text, expression, expected))
        in enumerate(CONVERSIONS.items()) if supported_text or not is_control}


run_cases(make_cases(False), make_cases(True))
