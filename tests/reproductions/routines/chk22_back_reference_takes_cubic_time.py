"""CHK22. SQL2, SQL22: a simple back reference takes little time on a text of a few kilobytes.

The automaton treats a back reference as any text. The matcher then tries each end for each start,
and scans the span for each of them. 0.5.0 and PostgreSQL answer within 10 ms.
The control has texts of 24 characters.
"""

from reproductions.routines.support import run_cases


def make_cases(length):
    return {description: ["SET statement_timeout = '5s'", step] for description, step in {
        "a repeated character": (rf"SELECT repeat('abcdef', {length // 6}) ~ '(.)\1'", ["f"]),
        "a repeated word": (
            rf"SELECT repeat('abc def ghi ', {length // 12}) ~ '\m(\w+)\s+\1\M'", ["f"]),
        "removal of repetitions": (
            rf"SELECT length(regexp_replace(repeat('hello world ', {length // 12}), "
            r"'(.)\1', '\1', 'g'))", [str(length // 12 * 11)]),
    }.items()}


run_cases(make_cases(12000), make_cases(24))
