-- A prepaid voice service. It reserves seconds from an account's best bundle, or else from its
-- balance at the price of the longest prefix. Each call of a function is one request.
CREATE TABLE device (imsi bigint PRIMARY KEY, account_id bigint NOT NULL);
CREATE TABLE account (id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0));
CREATE TABLE bundle (
  account_id bigint, bundle_id int, priority int NOT NULL,
  remaining bigint NOT NULL CHECK (remaining >= 0), expires_at timestamptz NOT NULL,
  PRIMARY KEY (account_id, bundle_id)) WITH (partition_key = 'account_id');
CREATE TABLE rate (prefix text PRIMARY KEY, price bigint NOT NULL) WITH (reference);
CREATE TABLE charging_session (
  session_id text PRIMARY KEY, account_id bigint NOT NULL, price bigint NOT NULL, bundle_id int,
  granted bigint NOT NULL);
CREATE TABLE usage_record (
  session_id text PRIMARY KEY, account_id bigint NOT NULL, bundle_seconds bigint NOT NULL,
  money bigint NOT NULL);

CREATE FUNCTION find_price(p_called text) RETURNS bigint LANGUAGE sql STABLE AS $$
  SELECT price FROM rate WHERE starts_with(p_called, prefix) ORDER BY length(prefix) DESC LIMIT 1
$$;

-- Returns the granted seconds. A repeated request gets the same answer.
CREATE FUNCTION reserve(p_session text, p_imsi bigint, p_called text, p_seconds bigint)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  v_account account%ROWTYPE;
  v_bundle record;
  v_price rate.price%TYPE := find_price(p_called);
  v_granted bigint;
BEGIN
  SELECT a.* INTO STRICT v_account FROM device d JOIN account a ON a.id = d.account_id
  WHERE d.imsi = p_imsi FOR UPDATE OF a;
  SELECT granted INTO v_granted FROM charging_session WHERE session_id = p_session;
  IF FOUND THEN
    RETURN v_granted;
  ELSIF v_price IS NULL THEN
    RAISE EXCEPTION 'no rate for %', p_called USING ERRCODE = 'T0404';
  END IF;
  SELECT bundle_id, remaining INTO v_bundle FROM bundle
  WHERE account_id = v_account.id AND remaining > 0 AND expires_at > now()
  ORDER BY priority, expires_at LIMIT 1;
  IF FOUND THEN
    v_granted := least(p_seconds, v_bundle.remaining);
    UPDATE bundle SET remaining = remaining - v_granted
    WHERE account_id = v_account.id AND bundle_id = v_bundle.bundle_id;
  ELSE
    v_granted := least(p_seconds, v_account.balance / v_price);
    IF v_granted = 0 THEN
      RAISE EXCEPTION 'the balance is %', v_account.balance USING ERRCODE = 'T0402';
    END IF;
    UPDATE account SET balance = balance - v_granted * v_price WHERE id = v_account.id;
  END IF;
  INSERT INTO charging_session VALUES (p_session, v_account.id, v_price, v_bundle.bundle_id, v_granted);
  RETURN v_granted;
END $$;

-- Charges each started period of 10 seconds, and returns the rest of the grant.
CREATE FUNCTION terminate(p_session text, p_used bigint, OUT bundle_seconds bigint, OUT money bigint)
LANGUAGE plpgsql AS $$
DECLARE
  s charging_session;
  v_charged bigint;
BEGIN
  DELETE FROM charging_session WHERE session_id = p_session RETURNING * INTO s;
  IF NOT FOUND THEN
    SELECT u.bundle_seconds, u.money INTO bundle_seconds, money FROM usage_record u
    WHERE session_id = p_session;
    RETURN;
  END IF;
  v_charged := least(ceil(p_used / 10.0) * 10, s.granted);
  bundle_seconds := CASE WHEN s.bundle_id IS NULL THEN 0 ELSE v_charged END;
  money := (v_charged - bundle_seconds) * s.price;
  IF s.bundle_id IS NULL THEN
    UPDATE account SET balance = balance + s.granted * s.price - money WHERE id = s.account_id;
  ELSE
    UPDATE bundle SET remaining = remaining + s.granted - v_charged
    WHERE account_id = s.account_id AND bundle_id = s.bundle_id;
  END IF;
  INSERT INTO usage_record VALUES (p_session, s.account_id, bundle_seconds, money);
END $$;
