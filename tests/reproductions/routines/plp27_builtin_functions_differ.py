"""PLP27. SQL22, TYPE1: the listed functions and operators give PostgreSQL's results.

Each of these expressions silently gives another one.
The control writes each in an equivalent form.
"""

from reproductions.routines.support import run_cases

# The expression, its equivalent form, and PostgreSQL's result.
EXPRESSIONS = [
    ("substr('0049151', '3')", "substr('0049151', 3)", "49151"),
    ("string_to_array('49', NULL)", "string_to_array('4,9', ',')", "{4,9}"),
    ("array_remove(ARRAY[1, 2], 1.5)", "array_remove(ARRAY[1, 2]::numeric[], 1.5)", "{1,2}"),
    ("array_position(ARRAY[1, 2], 1.5)", "array_position(ARRAY[1, 2]::numeric[], 1.5)", "NULL"),
    ("octet_length('DE'::char(3))", "octet_length('DE ')", "3"),
    ("ARRAY['DE'::char(3)]", "ARRAY['DE ']", '{"DE "}'),
    ("""'"491"'::jsonb ->> 0""", """'["491"]'::jsonb ->> 0""", "491"),
    ("jsonb_object_agg(timestamp '2024-01-01 10:00', 1)",
     "jsonb_object_agg('2024-01-01T10:00:00'::text, 1)", '{"2024-01-01T10:00:00": 1}'),
]


def make_cases(form_index):
    return {forms[form_index]: [(f"SELECT {forms[form_index]}", [expected])]
            for *forms, expected in EXPRESSIONS}


run_cases(make_cases(0), make_cases(1))
