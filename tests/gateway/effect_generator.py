"""Generates statements whose functions record their calls, with triggers and foreign keys.

Only shapes whose calls do not depend on PostgreSQL's plan are generated. The calls are notices, so
their order is compared too. Each table is read in the order of its key or through a sort.
"""

SCHEMA = """
CREATE TYPE grade AS ENUM ('low', 'high', 'even');
CREATE TABLE plan (id int PRIMARY KEY, fee int);
CREATE TABLE item (id int PRIMARY KEY, plan_id int REFERENCES plan ON DELETE CASCADE,
  code int UNIQUE, amount int CHECK (amount < 90), mark char(3), version int DEFAULT 0,
  total int GENERATED ALWAYS AS (amount * 2) STORED);
CREATE TABLE counter (id int PRIMARY KEY, value int);
INSERT INTO plan SELECT n, n * 2 FROM generate_series(0, 5) n;
INSERT INTO item (id, plan_id, code, amount) SELECT n, n % 4, n, n * 3 FROM generate_series(1, 5) n;
INSERT INTO counter VALUES (1, 0);
CREATE FUNCTION trace(tag int, x int) RETURNS int LANGUAGE plpgsql AS $$
BEGIN RAISE NOTICE 'trace % %', tag, x; RETURN x; END $$;
CREATE FUNCTION tick(tag int, x int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE n int;
BEGIN
  UPDATE counter SET value = (value * 3 + coalesce(x, 0) + tag) % 1009 WHERE id = 1
    RETURNING value INTO n;
  RETURN n % 4;
END $$;
CREATE FUNCTION sum_items(tag int, x int) RETURNS int LANGUAGE plpgsql AS $$
BEGIN RETURN (SELECT coalesce(sum(amount), 0) + coalesce(x, 0) FROM item) % 7; END $$;
CREATE FUNCTION get_grade(x int) RETURNS grade LANGUAGE plpgsql AS $$
BEGIN
  RAISE NOTICE 'grade %', x;
  RETURN CASE WHEN x % 2 = 0 THEN 'even' WHEN x < 3 THEN 'low' ELSE 'high' END;
END $$;
CREATE FUNCTION repeat_value(x int) RETURNS SETOF int LANGUAGE plpgsql AS $$
BEGIN RAISE NOTICE 'repeat %', x; FOR i IN 1..x % 3 LOOP RETURN NEXT x; END LOOP; END $$;
"""
NUMBERS = "generate_series(1, 5) n"
QUERIES = [
    f"SELECT @V, @V FROM {NUMBERS} WHERE @C @L",
    f"SELECT n, @V FROM {NUMBERS} ORDER BY n % 3, n DESC @L",
    f"SELECT DISTINCT ON (n % 2) n, @V FROM {NUMBERS} ORDER BY n % 2, n DESC @L",
    f"SELECT @F, n FROM {NUMBERS} ORDER BY 1, 2 @L",
    f"SELECT g::text, n FROM (SELECT get_grade(@V), n FROM {NUMBERS} ORDER BY 1, 2 @L) s (g, n)",
    f"SELECT DISTINCT @F FROM {NUMBERS} ORDER BY 1 @L",
    f"SELECT @F, count(*) FROM {NUMBERS} GROUP BY 1 ORDER BY 1 @L",
    f"SELECT trace(0, n % 2) + 1, max(n) FROM {NUMBERS} GROUP BY trace(0, n % 2) ORDER BY 1",
    f"SELECT avg(@V)::int, count(*) FILTER (WHERE n > 1) FROM {NUMBERS}",
    f"SELECT n, rank() OVER w, sum(n) OVER w FROM {NUMBERS} WINDOW w AS (ORDER BY @F) ORDER BY n",
    f"SELECT repeat_value(n) FROM {NUMBERS} ORDER BY n DESC @L",
    f"SELECT x FROM {NUMBERS}, LATERAL repeat_value(n) x WHERE n <> @K @L",
    f"SELECT * FROM (SELECT @V FROM {NUMBERS}) s (x) @L",
    f"SELECT * FROM (SELECT n, @F FROM {NUMBERS} @L) s (id, x) WHERE id % 2 = 1 AND x <> @K",
    f"SELECT * FROM (SELECT n, @F FROM {NUMBERS} UNION ALL SELECT 2, trace(0, 9)) s WHERE n > @K",
    f"WITH s (x) AS (SELECT @F FROM {NUMBERS}), t AS (SELECT trace(0, x) FROM s) TABLE t @L",
    f"SELECT @F FROM {NUMBERS} UNION ALL SELECT @F FROM {NUMBERS} @L",
    f"SELECT @F FROM {NUMBERS} UNION SELECT @F FROM {NUMBERS} ORDER BY 1 @L",
    "SELECT id, trace(0, amount) FROM item ORDER BY amount DESC, id @L",
    "SELECT id FROM item ORDER BY id LIMIT tick(1, 0) OFFSET trace(0, @K)",
    "SELECT EXISTS (SELECT trace(0, id) FROM item WHERE id = @K)"]
# In these, `n` is a column of the statement's only row or of its ordered rows.
WRITES = [
    "INSERT INTO item (id, plan_id, code, amount) VALUES (@K, @K, @K, @W), (@K, 1, NULL, @W) @R",
    "INSERT INTO item (id, plan_id, amount, mark) VALUES (@K, @K, @W, 'a') @R",
    "INSERT INTO item (id, code, amount) SELECT n + @K, n * @K, @V FROM generate_series(1, 3) n "
    "ON CONFLICT DO NOTHING @R",
    "INSERT INTO item (id, amount) SELECT n + @K, @V FROM generate_series(5, 6) n @R",
    "INSERT INTO item (id, code, amount) VALUES (@K, @K, 1) ON CONFLICT (@U) DO UPDATE "
    "SET amount = @W + item.amount % 5 WHERE item.amount <> @K @R",
    "UPDATE item SET amount = @W, code = @K WHERE id = @K @R",
    "UPDATE item SET mark = 'b', plan_id = CASE WHEN amount > 6 THEN @W END WHERE id = @K @R",
    "UPDATE item SET amount = amount WHERE code = @K AND trace(0, amount) <> @K @R",
    "DELETE FROM item WHERE id = @K @R", "DELETE FROM item WHERE id = @K @R",
    "DELETE FROM item WHERE id = @K AND tick(3, amount) > 1"]
ASSIGNMENTS = [
    "NEW.version := coalesce(OLD.version, 0) + 1;", "NEW.mark := upper(NEW.mark);",
    "NEW.amount := least(NEW.amount, 20);", "NEW.plan_id := coalesce(NEW.plan_id, NEW.id);",
    "IF NEW.amount > 5 THEN NEW.version := NEW.amount; NEW.amount := 5; "
    "ELSIF TG_OP = 'INSERT' THEN NEW.mark := 'i'; ELSE NEW.code := NULL; END IF;"]
TRIGGER_STATEMENTS = ASSIGNMENTS + [
    "NEW.amount := (SELECT fee FROM plan WHERE id = NEW.plan_id);",
    "NEW.version := tick(2, NEW.amount);", "NEW.version := sum_items(0, NEW.id);",
    "RAISE NOTICE '% % % % %', TG_NAME, TG_OP, NEW.amount, NEW.mark, OLD.amount;",
    "IF NEW.amount = 3 THEN RAISE 'amount of %', NEW.id; END IF;",
    "IF coalesce(NEW.id, OLD.id) % 3 = 0 THEN RETURN NULL; END IF;",
    "IF OLD.amount > 5 THEN RETURN OLD; END IF;",
    "DECLARE r ALIAS FOR NEW; BEGIN r.version := 7; END;",
    "BEGIN NEW.version := 6 / NEW.amount; EXCEPTION WHEN OTHERS THEN NEW.mark := 'z'; END;"]


class EffectGenerator:
    def __init__(self, generator):
        self.random = generator
        self.tag = 0

    def fill_template(self, templates, depth=0, row_value="n"):
        """Choose a template, and replace each of its placeholders by a new random part."""
        choose = self.random.choice
        parts = {"V": lambda: self.make_value(depth + 1, row_value),
                 "W": lambda: self.make_value(depth + 1, str(self.random.randrange(5))),
                 "F": lambda: self.make_call(row_value),
                 "C": lambda: self.fill_template(
                     ["@F > 1", "@F NOT IN (1, 2)", "@F BETWEEN 1 AND 3", "(n > 3 OR @F = 1)",
                      "@F < 4 AND abs(n) <> 2", "@F = ANY (ARRAY[@F, 2])"], depth, row_value),
                 "K": lambda: str(self.random.randrange(9)), "N": lambda: row_value,
                 "U": lambda: choose(["id", "code"]),
                 "L": lambda: choose(["", "LIMIT 1", "LIMIT 2 OFFSET 1", "LIMIT 0", "LIMIT 3"]),
                 "R": lambda: choose(["", "RETURNING *", "RETURNING trace(0, amount)",
                                      "RETURNING sum_items(0, id)"])}
        first, *pieces = choose(templates).split("@")
        return first + "".join(parts[piece[0]]() + piece[1:] for piece in pieces)

    def make_call(self, argument):
        self.tag += 1
        return f"{self.random.choice(['trace', 'tick', 'sum_items'])}({self.tag}, {argument})"

    def make_value(self, depth, row_value):
        leaves = ["@F", "@F", "@N"]
        return self.fill_template(leaves if depth > 2 else leaves + [
            "(@V + @V)", "CASE @F WHEN 1 THEN @V WHEN 2 THEN 0 ELSE @V END", "nullif(@F, 2)",
            "coalesce(nullif(@F, 1), @V)", "(@F IN (0, 2))::int", "greatest(@F, @V)",
            "(SELECT @F)", "(SELECT @F WHERE @N > 1)"], depth, row_value)

    def make_triggers(self, prefix):
        """Return the definitions of a few triggers of `item`."""
        script = ""
        for number in range(self.random.randint(1, 3)):
            name = f"{prefix}_{number}"
            events = self.random.sample(["INSERT", "UPDATE", "DELETE"], self.random.randint(1, 3))
            is_simple = self.random.random() < 0.3 and "DELETE" not in events
            body = " ".join(self.random.sample(ASSIGNMENTS if is_simple else TRIGGER_STATEMENTS,
                                               self.random.randint(1, 3)))
            if "DELETE" in events and self.random.random() < 0.8:
                body += " IF TG_OP = 'DELETE' THEN RETURN OLD; END IF;"
            condition = self.random.choice(
                [""] * 3 + ([] if "DELETE" in events else ["WHEN (NEW.amount <> 6)"]))
            columns = self.random.choice(["", "", " OF amount", " OF total, code"])
            script += f"""
CREATE FUNCTION {name}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body} RETURN NEW; END $$;
CREATE TRIGGER {name} BEFORE {" OR ".join(events).replace("UPDATE", "UPDATE" + columns)} ON item
  FOR EACH ROW {condition} EXECUTE FUNCTION {name}();"""
        return script

    def make_query(self):
        return self.fill_template(QUERIES)

    def make_write(self):
        return self.fill_template(WRITES)

    def make_function(self, name):
        """Return a function with a few writes of one row each, which may have a handler."""
        templates = [sql.replace("@R", "") for sql in WRITES
                     if "generate_series" not in sql and "), (" not in sql]
        body = " ".join(f"{self.fill_template(templates)}; RAISE NOTICE '%', FOUND;"
                        for _ in range(self.random.randint(1, 3)))
        handler = self.random.choice(
            ["", "EXCEPTION WHEN unique_violation OR raise_exception THEN RETURN tick(4, 0);"])
        return (f"CREATE FUNCTION {name}() RETURNS int LANGUAGE plpgsql AS $$ "
                f"BEGIN {body} RETURN 9; {handler} END $$")

    def make_copy_data(self):
        """Return records for the columns id, plan_id and amount."""
        first_id = self.random.randrange(12)
        choose = self.random.randrange
        return "".join(f"{first_id + index}\t{choose(6)}\t{choose(9)}\n"
                       for index in range(self.random.randint(1, 3)))
