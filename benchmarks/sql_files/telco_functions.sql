-- The transactions of the telco workload as functions, for the tables of schema.sql.
CREATE FUNCTION route_call(p_msisdn text, OUT imsi bigint, OUT status int, OUT location bigint,
                           OUT serving_node text, OUT forwarding_number text)
LANGUAGE sql STABLE AS $$
  SELECT imsi, status, location, serving_node, forwarding_number FROM subscriber WHERE msisdn = p_msisdn
$$;

CREATE FUNCTION get_profile(p_imsi bigint) RETURNS subscriber LANGUAGE sql STABLE AS $$
  SELECT * FROM subscriber WHERE imsi = p_imsi
$$;

CREATE FUNCTION update_location(p_imsi bigint, p_location bigint, p_node text) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  UPDATE subscriber SET location = p_location, serving_node = p_node WHERE imsi = p_imsi;
  RETURN FOUND;
END $$;

CREATE FUNCTION reserve_credit(p_imsi bigint, p_session bigint, p_requested bigint) RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE
  v_granted bigint;
BEGIN
  SELECT least(p_requested, balance) INTO STRICT v_granted FROM subscriber WHERE imsi = p_imsi FOR UPDATE;
  IF v_granted > 0 THEN
    UPDATE subscriber SET balance = balance - v_granted, reserved = reserved + v_granted
    WHERE imsi = p_imsi;
    INSERT INTO call_session VALUES (p_imsi, p_session, v_granted, now());
  END IF;
  RETURN v_granted;
END $$;

CREATE FUNCTION settle_call(p_imsi bigint, p_session bigint, p_used bigint) RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE
  v_granted bigint;
BEGIN
  DELETE FROM call_session WHERE imsi = p_imsi AND session_id = p_session
  RETURNING granted INTO v_granted;
  IF NOT FOUND THEN
    RETURN NULL;
  END IF;
  p_used := least(p_used, v_granted);
  UPDATE subscriber SET reserved = reserved - v_granted, spent = spent + p_used,
    balance = balance + v_granted - p_used
  WHERE imsi = p_imsi;
  RETURN p_used;
END $$;

CREATE FUNCTION transfer_credit(p_payer bigint, p_payee bigint, p_amount bigint) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  UPDATE subscriber SET balance = balance - p_amount WHERE imsi = p_payer AND balance >= p_amount;
  IF NOT FOUND THEN
    RETURN false;
  END IF;
  UPDATE subscriber SET balance = balance + p_amount WHERE imsi = p_payee;
  IF NOT FOUND THEN
    RAISE EXCEPTION 'unknown payee %', p_payee;
  END IF;
  RETURN true;
END $$;

CREATE FUNCTION update_profile(p_imsi bigint, p_profile text) RETURNS bigint LANGUAGE sql AS $$
  UPDATE subscriber SET profile = p_profile WHERE imsi = p_imsi RETURNING imsi
$$;

CREATE FUNCTION read_balances(p_first bigint, p_second bigint, OUT first bigint, OUT second bigint)
LANGUAGE sql STABLE AS $$
  SELECT (SELECT balance FROM subscriber WHERE imsi = p_first),
         (SELECT balance FROM subscriber WHERE imsi = p_second)
$$;
