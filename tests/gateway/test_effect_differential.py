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


@pytest.mark.sanitizer
@pytest.mark.parametrize("seed", list_seeds(3))
def test_random_writes_run_the_triggers_of_postgres(routines, seed):
    generator = random.Random(seed)
    routines.define(SCHEMA)
    statements = EffectGenerator(generator)
    routines.accepts_error_of_any_row = True
    for round_number in range(8):
        object_count = len(routines.objects)
        if round_number > 0:
            triggers = statements.make_triggers(f"trigger{round_number}")
            print(triggers)
            routines.define(triggers)
        for _ in range(25):
            compare_on_random_path(routines, generator, statements.make_write())
        for number in range(6):
            name = f"write{round_number}_{number}"
            definition = statements.make_function(name)
            routines.define(definition)
            compare_on_random_path(routines, generator, f"SELECT {name}() /* {definition} */")
        for _ in range(3):
            routines.compare_copy("item (id, plan_id, amount)", statements.make_copy_data())
            routines.compare_statements(*READS)
        routines.compare_statements(
            *[f"DROP FUNCTION {name} CASCADE" for _, name in routines.objects[object_count:]],
            "DELETE FROM item WHERE id > 6")
