"""Generates random PL/pgSQL functions whose results are deterministic."""

TABLES = """
CREATE TABLE account (id int PRIMARY KEY, code int UNIQUE, balance int CHECK (balance >= 0),
  note varchar(6));
CREATE TABLE bundle (account_id int, number int, units int, PRIMARY KEY (account_id, number))
  WITH (partition_key = 'account_id');
CREATE TABLE journal (id int PRIMARY KEY, amount int NOT NULL, topic int);
CREATE INDEX ON journal (topic);
CREATE VIEW rated AS SELECT id, balance,
  (SELECT max(units) FROM bundle WHERE account_id = id AND number = 2) AS price FROM account;
INSERT INTO account SELECT n, n, n * 3, 'n' || n FROM generate_series(0, 4) n;
INSERT INTO bundle SELECT a, b, nullif((a * b) % 4, 3)
  FROM generate_series(1, 4) a, generate_series(1, 6) b WHERE b < a * 2;
"""
CONDITIONS = ["unique_violation", "check_violation OR not_null_violation", "data_exception",
              "no_data_found OR too_many_rows", "SQLSTATE 'T0001'", "OTHERS"]
FALLIBLE_VALUES = ["replace(r.note, 'n2', '2')::int", "sqrt(r.balance - 5)::int"]


class RoutineGenerator:
    def __init__(self, generator):
        self.random = generator
        self.functions = []
        self.loop_depth = 0

    def fill_template(self, templates, depth=0):
        """Choose a template, and replace each of its placeholders by a new random part."""
        parts = {"V": self.make_value, "C": self.make_condition, "S": self.make_statements,
                 "K": lambda depth: self.random.choice(["p", "q", "x", "y", "1", "2", "r.id"]),
                 "X": lambda _: self.random.choice("xyz"), "L": self.make_loop_body,
                 "P": lambda _: self.random.choice(FALLIBLE_VALUES),
                 "E": lambda _: self.random.choice(CONDITIONS),
                 "F": lambda _: self.random.choice(self.functions or ["least"])}
        first, *pieces = self.random.choice(templates).split("@")
        return first + "".join(parts[piece[0]](depth + 1) + piece[1:] for piece in pieces)

    def make_value(self, depth):
        leaves = ["p", "q", "x", "y", "z", "r.balance", "1", "2", "3", "length(t)"]
        # PostgreSQL may evaluate a division within a statement before it finds a row.
        return self.fill_template(leaves if depth > 4 else leaves * 2 + [
            "(@V + @V)", "(@V - @V)", "(@V % 3)", "least(@V, @V)", "coalesce(@V, 0)",
            "(CASE WHEN @C THEN @V ELSE @V END)", "ceil(@V / 2.0)::int",
            "(SELECT balance FROM account WHERE id = @K)",
            "(SELECT sum(units)::int FROM bundle WHERE account_id = @K)",
            "(SELECT count(*)::int FROM journal WHERE topic = @K)"], depth)

    def make_condition(self, depth):
        simple = ["FOUND", "NOT FOUND", "p > q", "x IS NULL", "r IS NULL", "x < 3", "y = p"]
        return self.fill_template(simple if depth > 4 else simple + [
            "@V > @V", "@V = @V", "(@C AND @C)", "(@C OR @C)", "@V IN (1, @V)",
            "EXISTS (SELECT FROM bundle WHERE account_id = @K AND units > @K)",
            "@K NOT IN (SELECT units FROM bundle WHERE account_id = @K)"], depth)

    def make_loop_body(self, depth):
        self.loop_depth += 1
        body = self.make_statements(depth)
        self.loop_depth -= 1
        return body

    def make_statements(self, depth):
        return " ".join(self.make_statement(depth) for _ in range(self.random.randint(1, 3)))

    def make_statement(self, depth):
        simple = [
            "@X := @V;", "@X := @V;", "@X := 6 / coalesce(@K, 0);", "@X := @F(@K, @K);",
            "t := right(concat(t, @V), 8);", "r.balance := @V;",
            "IF @C AND @F(@K, 1) > 1 THEN t := upper(t); END IF;",
            "SELECT * INTO r FROM account WHERE id = @K;",
            "SELECT * INTO STRICT r FROM account WHERE code = @K;",
            "SELECT number INTO STRICT @X FROM bundle WHERE account_id = @K AND units = @K;",
            "SELECT number, units INTO x, y FROM bundle WHERE account_id IN (@K, @K) "
            "ORDER BY units DESC, account_id, number LIMIT 1;",
            "SELECT b.units, a.balance INTO y, z FROM account a LEFT JOIN bundle b ON "
            "b.account_id = a.id AND b.number > @K WHERE a.id = @K ORDER BY b.number OFFSET 1;",
            "PERFORM FROM bundle WHERE account_id = @K AND number > @K; "
            "GET DIAGNOSTICS @X = ROW_COUNT;",
            "UPDATE account SET balance = balance + @V - 3 WHERE id = @K;",
            "UPDATE account SET balance = coalesce(@V, 1), note = right(t, 6) WHERE id = @K "
            "RETURNING balance INTO @X;",
            "UPDATE account SET code = @K WHERE id = @K;",
            "UPDATE bundle SET units = (units + @K) % 5 WHERE account_id = @K AND units < @K; "
            "GET DIAGNOSTICS @X = ROW_COUNT;",
            "INSERT INTO journal VALUES (@K + 0, @V, @K);",
            "INSERT INTO account VALUES (@K + 2, @K + 1, @K, 'new');",
            "INSERT INTO account VALUES (@K + 2, @K, @K) ON CONFLICT DO NOTHING;",
            "INSERT INTO account VALUES (@K + 9, @K, 1) ON CONFLICT (code) DO UPDATE SET "
            "balance = account.balance + 1 RETURNING id INTO @X;",
            "INSERT INTO bundle VALUES (1, coalesce(@K, 0), 1) ON CONFLICT (account_id, number) "
            "DO UPDATE SET units = @K WHERE bundle.units <> 2;",
            "DELETE FROM journal WHERE id = @K;", "DELETE FROM account WHERE id = @K + 2;",
            "DELETE FROM journal WHERE topic = @K RETURNING amount INTO @X;",
            # Few expressions that can fail, so that several branches have the same one.
            "IF @C THEN @X := @P; END IF;", "IF @C THEN RETURN @P; END IF;", "@X := @P;",
            "SELECT CASE WHEN balance > @K THEN 2 * price WHEN @C THEN 1 ELSE price END INTO @X "
            "FROM rated WHERE id = @K;",
            "PERFORM FROM rated WHERE id = @K AND (balance > 6 AND price > 0 OR price > @K);",
            "IF @C THEN RETURN @V; END IF;", "RAISE NOTICE 'n % %', @V, t;",
            "IF @C THEN RAISE 'e %', @V USING ERRCODE = 'T0001'; END IF;"]
        if self.loop_depth > 0:
            simple += ["EXIT WHEN @C;", "CONTINUE WHEN @C;"] * 3
        return self.fill_template(simple if depth > 2 else simple + [
            "IF @C THEN @S END IF;", "IF @C THEN @S ELSIF @C THEN @S ELSE @S END IF;",
            "CASE @K WHEN 1, 2 THEN @S ELSE @S END CASE;",
            "BEGIN @S @S EXCEPTION WHEN @E THEN t := SQLSTATE; @S END;",
            "BEGIN @S EXCEPTION WHEN @E THEN @S WHEN @E THEN RAISE; END;",
            "FOR i IN 1..least(@K, 5) LOOP @X := i; @L END LOOP;",
            "FOR x, y IN SELECT number, units FROM bundle WHERE account_id = @K "
            "ORDER BY units NULLS FIRST, number DESC LIMIT 3 LOOP @L END LOOP;"] * 2, depth)

    def make_function(self, name):
        body = "\n  ".join(self.make_statement(0) for _ in range(self.random.randint(2, 6)))
        self.functions = self.functions[-1:] + [name]
        return f"""CREATE FUNCTION {name}(p int, q int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE x int := p; y int := 1; z int; t text := 't'; r account;
BEGIN
  {self.random.choice(["", "SELECT * INTO r FROM account WHERE id = p;"])}
  {body}
  RAISE NOTICE '% % % % % %', x, y, z, t, r, FOUND;
  RETURN coalesce(x, 0) % 5;
END $$;"""
