"""A compiled program uses a result, or the absence of an error, only in the branch that has it."""

TABLES = """
CREATE TABLE rate (id int PRIMARY KEY, price int);
CREATE TABLE sim (id int PRIMARY KEY, rate_id int, is_abroad boolean, credit int, quota text);
INSERT INTO rate VALUES (1, 7);
INSERT INTO sim VALUES (1, 1, false, 50, 'none'), (2, 1, true, 50, '5'), (3, 1, false, 50, '6');
"""
FALLIBLE_BRANCHES = """
CREATE FUNCTION debit(p_id int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE l sim;
BEGIN
  SELECT * INTO l FROM sim WHERE id = p_id;
  IF l.is_abroad THEN RETURN l.quota::int; END IF;
  UPDATE sim SET credit = credit - 1 WHERE id = p_id;
  RETURN l.quota::int;
END $$;
CREATE FUNCTION debit_with_handler(p_id int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE l sim; quota_size int;
BEGIN
  SELECT * INTO l FROM sim WHERE id = p_id;
  IF l.is_abroad THEN quota_size := l.quota::int; RETURN 0; END IF;
  UPDATE sim SET credit = credit - 1 WHERE id = p_id;
  quota_size := l.quota::int;
  RETURN 1;
EXCEPTION WHEN invalid_text_representation THEN RETURN -1;
END $$;
"""
REPEATED_CALLS = """
CREATE FUNCTION get_rate(p_id int) RETURNS int STABLE LANGUAGE sql AS
  'SELECT price FROM rate WHERE id = p_id';
CREATE VIEW rated_sim AS SELECT id, is_abroad, get_rate(rate_id) AS called,
  (SELECT price FROM rate WHERE rate.id = rate_id) AS selected FROM sim;
"""


def test_an_error_in_a_second_branch_precedes_the_commit(routines):
    routines.define(TABLES + FALLIBLE_BRANCHES)
    routines.compare_calls(*[f"SELECT {name}({sim_id})" for sim_id in (1, 2, 3)
                             for name in ("debit", "debit_with_handler")])


def test_each_branch_has_the_value_of_a_repeated_call(routines):
    routines.define(TABLES + REPEATED_CALLS)
    queries = [f"SELECT {value.format(column)} FROM rated_sim WHERE id = {sim_id}"
               for column in ("called", "selected") for sim_id in (1, 2)
               for value in ("CASE WHEN is_abroad THEN 3 * {0} ELSE {0} END",
                             "(is_abroad AND {0} > 9) OR {0} > 1",
                             "coalesce(CASE WHEN is_abroad THEN {0} END, 0) + {0}")]
    routines.compare_calls(*queries)
    assert "Requests: 1 " in routines.explain_statement(queries[0])[-1]
