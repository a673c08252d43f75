"""Random statements call their functions and triggers as PostgreSQL 15 does."""

import random

import pytest
from differential_seeds import list_seeds
from gateway.effect_generator import SCHEMA, EffectGenerator

READS = ("SELECT * FROM item WHERE id BETWEEN 0 AND 15", "SELECT * FROM counter WHERE id = 1")


def compare_on_random_path(routines, generator, sql):
    """Run `sql` alone, in a block or after a savepoint, which disables the compiler."""
    print(sql)
    prefix = generator.choice([[], [], ["BEGIN"], ["BEGIN", "SAVEPOINT s"]])
    routines.compare_statements(*prefix, sql, *(["COMMIT"] if prefix else []), *READS)


@pytest.mark.sanitizer
@pytest.mark.parametrize("seed", list_seeds(2))
def test_random_queries_make_the_calls_of_postgres(routines, seed):
    generator = random.Random(seed)
    routines.define(SCHEMA)
    statements = EffectGenerator(generator)
    for _ in range(250):
        compare_on_random_path(routines, generator, statements.make_query())
