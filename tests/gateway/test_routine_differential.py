"""Random functions have the results and effects of PostgreSQL 15, compiled or interpreted."""

import os
import random

import pytest

from gateway.routine_generator import TABLES, RoutineGenerator

SEED_COUNT = int(os.environ.get("TESSDB_DIFFERENTIAL_SEEDS", 3))


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_functions(routines, seed):
    generator = random.Random(seed)
    routines.define(TABLES)
    # With custom plans, PostgreSQL evaluates expressions of variables that it never needs.
    routines.connections[0].execute("SET plan_cache_mode = force_generic_plan")
    functions = RoutineGenerator(generator)
    compiled_count = 0
    for number in range(15):
        definition = functions.make_function(f"random{number}")
        print(definition)
        routines.define(definition)
        plan = routines.explain_statement(f"SELECT random{number}(1, 1)")
        compiled_count += any(line.startswith("Requests: 1") for line in plan)
        for attempt in range(8):
            call = f"SELECT random{number}({generator.randrange(6)}, {generator.randrange(6)})"
            # A savepoint makes the gateway interpret the call.
            routines.compare_statements(*(
                [call] if attempt % 2 else ["BEGIN", call, "COMMIT"] if attempt % 4
                else ["BEGIN", "SAVEPOINT s", call, "COMMIT"]))
        routines.compare_statements(*[f"SELECT * FROM {table}" for table in routines.tables])
    assert compiled_count >= 5
