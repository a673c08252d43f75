"""The checker must report each kind of violation."""

import pytest

from gateway.history_checker import REFUSAL_NANOSECONDS, HistoryChecker
from harness.history import Split


def make_record(token, writes=(), reads=None, result="committed", times=(0, 9), **fields):
    return {"token": token, "client": token, "writes": list(writes), "result": result,
            "reads": [[key, list(tokens), False] for key, tokens in (reads or {}).items()],
            "start_time": times[0], "end_time": times[1], "outcomes": [], **fields}


POWER_LOSS = {"lost_epochs": ["1.5"], "power_cut_times": [10]}


@pytest.mark.parametrize("expected, records, lists, options", [
    (None, [make_record("a", [1, 2]), make_record("b", [1], {2: "a"})], {1: "ab", 2: "a"}, {}),
    (None, [make_record("a", [1], epoch="1.5"), make_record("b", [], {1: "a"})], {}, POWER_LOSS),
    ("unknown token", [], {1: "a"}, {}),
    ("partial or repeated write", [make_record("a", [1, 2])], {1: "a"}, {}),
    ("partial or repeated write", [make_record("a", [1])], {1: "aa"}, {}),
    ("false abort", [make_record("a", [1], result="aborted")], {1: "a"}, {}),
    ("wrong outcome", [make_record("a", [1], result="unknown", outcomes=["aborted", "committed"])],
     {1: "a"}, {}),
    ("lost commit", [make_record("a", [1], epoch="1.4")], {}, POWER_LOSS),
    ("lost commit", [make_record("a", [1], epoch="1.5")], {}, {"lost_epochs": ["1.5"]}),
    ("lost commit", [make_record("a", [1], epoch="1.5", was_durable=True)], {}, POWER_LOSS),
    ("wrong epoch status", [make_record("a", [1], epoch="1.5")], {1: "a"}, POWER_LOSS),
    ("wrong epoch status", [make_record("a", [1], durable_epoch="1.5")], {1: "a"}, POWER_LOSS),
    ("own write not read", [make_record("a", [1]) | {"reads": [[1, [], True]]}], {1: "a"}, {}),
    ("read of a state that never existed",
     [make_record("a", [1]), make_record("b", [1]), make_record("c", [], {1: "b"})], {1: "ab"}, {}),
    ("read of an aborted write",
     [make_record("a", [1], result="unknown"), make_record("b", [], {1: "a"})], {}, {}),
    ("read of an aborted write",
     [make_record("a", [1], epoch="1.5"), make_record("b", [2], {1: "a"})], {2: "b"}, POWER_LOSS),
    ("read of an aborted write",
     [make_record("a", [1], epoch="1.5"), make_record("b", [], {1: "a"}, times=(11, 12))], {},
     POWER_LOSS),
    ("stale read",
     [make_record("a", [1]), make_record("b", [], {1: ""}, times=(10, 11))],
     {1: "a"}, {}),
    ("not serializable", [make_record("a", [1, 2]),
                          make_record("b", [], {1: "a", 2: ""}, "aborted")], {1: "a", 2: "a"}, {}),
    ("not serializable", [make_record("a", [1], {2: ""}), make_record("b", [2], {1: ""})],
     {1: "a", 2: "b"}, {}),
    ("not strictly serializable",
     [make_record("a", [1], times=(1, 2)), make_record("b", [2], times=(3, 4)),
      make_record("c", [], {1: "", 2: "b"})], {1: "a", 2: "b"}, {}),
    ("both sides committed",
     [make_record("a", [1], times=(1, 2)), make_record("b", [2], times=(3, 4)),
      make_record("c", [3], times=(5, 6), client="a")], {1: "a", 2: "b", 3: "c"},
     {"splits": [Split(0, 10)]}),
    ("no refusal",
     [make_record("a"), make_record("b", result="aborted", times=(-2 * REFUSAL_NANOSECONDS, 0))],
     {}, {"splits": [Split(-REFUSAL_NANOSECONDS - 1, 10)]}),
    ("both sides served", [make_record("a"), make_record("b")], {},
     {"splits": [Split(-REFUSAL_NANOSECONDS - 1, 10)]}),
])
def test_first_violation(expected, records, lists, options):
    lists = {key: list(tokens) for key, tokens in lists.items()}
    violations = HistoryChecker(records, lists, **options).find_violations()
    assert (violations[0][0] if violations else None) == expected


@pytest.mark.parametrize("result, lists, is_valid", [
    ("unknown", {}, True), ("aborted", {}, False), ("committed", {1: ["b", "a"]}, False)])
def test_write_that_was_read_before_a_power_cut_is_neither_aborted_nor_run_again(result, lists,
                                                                                 is_valid):
    records = [make_record("a", [1], result=result, times=(1, 20)),
               make_record("b", [1], result="unknown", times=(1, 15)),
               make_record("c", [], {1: "a"}, times=(2, 3))]
    assert (HistoryChecker(records, lists, **POWER_LOSS).find_violations() == []) == is_valid
