-- The tables of the charging workload, and its transactions as functions.
CREATE TABLE device (
  imsi bigint PRIMARY KEY, msisdn text NOT NULL UNIQUE, account_id bigint NOT NULL,
  plan_id int NOT NULL, forward_to text, profile text NOT NULL);
CREATE TABLE account (
  account_id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0),
  reserved bigint NOT NULL DEFAULT 0, spent bigint NOT NULL DEFAULT 0);
CREATE TABLE data_session (
  session_key text PRIMARY KEY, account_id bigint NOT NULL, unit_price bigint NOT NULL,
  sequence bigint NOT NULL, granted bigint NOT NULL, used bigint NOT NULL, state text NOT NULL);
CREATE TABLE usage (
  session_key text PRIMARY KEY, account_id bigint NOT NULL, amount bigint NOT NULL,
  expires_at timestamptz NOT NULL) WITH (expiry_column = 'expires_at');
CREATE TABLE tariff (
  plan_id int, zone int, unit_price bigint NOT NULL, PRIMARY KEY (plan_id, zone)) WITH (reference);

-- Charges p_used of the amount p_granted, releases the rest, and reserves up to p_requested.
CREATE FUNCTION renew_grant(p_account bigint, p_granted bigint, p_used bigint, p_requested bigint)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  v_granted bigint;
BEGIN
  SELECT least(p_requested, balance + p_granted - p_used) INTO STRICT v_granted FROM account
  WHERE account_id = p_account FOR UPDATE;
  UPDATE account SET balance = balance + p_granted - p_used - v_granted,
    reserved = reserved - p_granted + v_granted, spent = spent + p_used
  WHERE account_id = p_account;
  RETURN v_granted;
END $$;

CREATE FUNCTION start_session(p_key text, p_imsi bigint, p_zone int, p_units bigint) RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE
  r record;
  v_granted bigint;
BEGIN
  SELECT d.account_id, t.unit_price INTO STRICT r
  FROM device d JOIN tariff t ON t.plan_id = d.plan_id AND t.zone = p_zone WHERE d.imsi = p_imsi;
  v_granted := renew_grant(r.account_id, 0, 0, p_units * r.unit_price);
  IF v_granted > 0 THEN
    INSERT INTO data_session VALUES (p_key, r.account_id, r.unit_price, 0, v_granted, 0, '');
  END IF;
  RETURN v_granted;
END $$;

CREATE FUNCTION update_session(p_key text, p_sequence bigint, p_used bigint, p_units bigint, p_state text)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  s record;
  v_amount bigint;
BEGIN
  SELECT account_id, unit_price, sequence, granted INTO s FROM data_session
  WHERE session_key = p_key FOR UPDATE;
  IF NOT FOUND OR p_sequence <= s.sequence THEN
    RETURN s.granted;
  END IF;
  v_amount := least(p_used * s.unit_price, s.granted);
  s.granted := renew_grant(s.account_id, s.granted, v_amount, p_units * s.unit_price);
  UPDATE data_session SET sequence = p_sequence, granted = s.granted, used = used + v_amount,
    state = p_state
  WHERE session_key = p_key;
  RETURN s.granted;
END $$;

CREATE FUNCTION end_session(p_key text, p_used bigint) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
  s record;
  v_amount bigint;
BEGIN
  DELETE FROM data_session WHERE session_key = p_key
  RETURNING account_id, unit_price, granted, used INTO s;
  IF NOT FOUND THEN
    RETURN NULL;
  END IF;
  v_amount := least(p_used * s.unit_price, s.granted);
  PERFORM renew_grant(s.account_id, s.granted, v_amount, 0);
  INSERT INTO usage VALUES (p_key, s.account_id, s.used + v_amount, now() + interval '30 s');
  RETURN s.used + v_amount;
END $$;

CREATE FUNCTION get_balance(p_msisdn text) RETURNS bigint LANGUAGE sql STABLE AS $$
  SELECT balance FROM device JOIN account USING (account_id) WHERE msisdn = p_msisdn
$$;

CREATE FUNCTION route_forwarded_call(p_msisdn text) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
DECLARE
  d record;
BEGIN
  FOR hop IN 0..3 LOOP
    SELECT imsi, forward_to INTO d FROM device WHERE msisdn = p_msisdn;
    EXIT WHEN d.forward_to IS NULL;
    p_msisdn := d.forward_to;
  END LOOP;
  RETURN d.imsi;
END $$;
