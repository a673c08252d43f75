"""Regular expressions have the matches and groups of PostgreSQL 15, and obey the timeout."""

import random

import psycopg
import pytest
from differential_seeds import list_seeds

ATOMS = list("aaabbbc. ") + [
    "[ab]", "[^a]", r"\w", r"\W", r"[\d\s]", "[[:upper:]b-c]", "é", r"\u0061", r"\x62",
    r"\143", r"\.", "[]a-]"]
CONSTRAINTS = ["^", "$", r"\y", r"\Y", r"\m", r"\M", r"\A", r"\Z"]
GREEDY_QUANTIFIERS = ["*", "+", "?", "{2}", "{0,2}", "{1,}", "{1,2}"]
QUANTIFIERS = [""] * 20 + GREEDY_QUANTIFIERS * 2 + [text + "?" for text in GREEDY_QUANTIFIERS]


def make_pattern(generator, depth=0):
    def make_atom():
        choice = generator.random()
        if choice < 0.07:
            return generator.choice(CONSTRAINTS)
        if choice < 0.11 and depth < 2:
            return f"(?{generator.choice(['=', '!', '<=', '<!'])}{make_pattern(generator, 2)})"
        atom = (f"({generator.choice(['', '', '?:'])}{make_pattern(generator, depth + 1)})"
                if choice < 0.5 and depth < 2 else generator.choice(ATOMS))
        return atom + generator.choice(QUANTIFIERS)

    return "|".join("".join(make_atom() for _ in range(generator.randint(1, 3)))
                    for _ in range(generator.choice([1, 1, 1, 2])))


def compare_matches(compare, text, pattern):
    compare((r"SELECT $1 ~ $2, regexp_match($1, $2), regexp_match($1, $2, 'i'), "
             r"regexp_replace($1, $2, '<\1|\&>', 'g')", text, pattern))


@pytest.mark.sanitizer
@pytest.mark.parametrize("seed", list_seeds(2))
def test_random_patterns_match_postgres(compare, seed):
    generator = random.Random(seed)
    for _ in range(1500):
        text = "".join(generator.choices("aaabbbcA 1\n", k=generator.randrange(9)))
        compare_matches(compare, text, make_pattern(generator))


def test_syntax_and_back_references_match_postgres(compare):
    for pattern in (
            r"^(?:0|00)", r"(?:a|ab|abb)(b*)", r"(\w)\1", r"^(a*)*\1(a*)*c", r"(a|b)\1+",
            r"(a+)b*\1", r"(?:(a)\1|(b)\2)+", r"(x)?\1", "(?i)AB", "(?x) a b # c", "(?n)^b.*",
            "(?w)b$", "a(?#x)b", "a{,2}", "a{0}b", "()", "a|", "[[.a.]]", r"\101",
            r"\cJ", "[[:<:]]b",
            "a{2,1}", "a{256}", "a**", "*", "^*", "(", ")", "[a", "[a-c-e]", r"[\d-z]", "[[:x:]]",
            r"\q", "\\", r"\1", r"(a\1)", "(?z)", r"\u12"):
        for text in ("0044", "aabbaa", "abb\nbA"):
            compare_matches(compare, text, pattern)


@pytest.mark.parametrize("value", [
    r"regexp_replace(repeat('1', 500000), '(\d)(?=(\d{3})+$)', '\1,', 'g')",
    "max(translate(repeat('ab', 500000 + n), 'a', 'c')) FROM generate_series(1, 2000) n"])
def test_a_slow_expression_obeys_the_timeout(connect, value):
    connection = connect(options="-c statement_timeout=50")
    with pytest.raises(psycopg.errors.QueryCanceled):
        connection.execute(f"SELECT {value}")


def test_a_back_reference_matches_only_the_texts_of_its_group(compare):
    for pattern in (r"(.)\1", r"\m(\w+)\s+\1\M", r"(^t)\1?"):
        compare_matches(compare, "to the the sea " + "ab cd " * 3000, pattern)
