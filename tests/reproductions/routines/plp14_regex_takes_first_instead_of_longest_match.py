"""PLP14. SQL22: a regular expression has PostgreSQL's result, which is the longest match.

The gateway uses Perl's rule unless the pattern has `|` and no `(?`. So `^(?:0|00)` strips one zero
of an international prefix, and a prefix list yields the wrong country code. Some escapes have their
meaning in Perl too. The control uses capturing groups, for which the rule is right.
"""

from reproductions.routines.support import run_cases

CASES = {
    "normalized number": (r"regexp_replace('00441234', '^(?:0|00|\+)', '')", "441234"),
    "country code": ("substring('12425551234' from '^(?:1|1242)')", "1242"),
    "optional prefixes": ("regexp_replace('00441234', '^0?(00)?', '')", "441234"),
    "group of an earlier iteration": ("regexp_match('abc', '(?:(a)|b|(c))+')", "{NULL,c}"),
    "empty lazy matches": ("regexp_replace('baac', 'a*?', '-', 'g')", "-b-a-a-c-"),
    "Unicode escape": (r"'A' ~ '\u0041'", "t"),
}
CONTROL_CASES = {
    "normalized number": (r"regexp_replace('00441234', '^(0|00|\+)', '')", "441234"),
    "country code": ("substring('12425551234' from '^(1|1242)')", "1242"),
}


def make_cases(expressions):
    return {description: [(f"SELECT {expression}", [expected])]
            for description, (expression, expected) in expressions.items()}


run_cases(make_cases(CASES), make_cases(CONTROL_CASES))
