-- An online charging service as it is written for PostgreSQL, without any option of tessdb.
CREATE EXTENSION IF NOT EXISTS pgcrypto;
CREATE DOMAIN msisdn AS varchar(15) CHECK (VALUE ~ '^[0-9]{6,15}$');
CREATE DOMAIN money_amount AS numeric(14,4) NOT NULL DEFAULT 0;
CREATE TYPE service_kind AS ENUM ('voice', 'sms', 'data');

CREATE TABLE plan (
  id serial PRIMARY KEY,
  code text NOT NULL UNIQUE,
  monthly_fee money_amount,
  grace_period interval NOT NULL DEFAULT '3 days',
  features text[] NOT NULL DEFAULT '{}'
);
CREATE TABLE time_band (
  id smallint PRIMARY KEY,
  name text NOT NULL,
  weekdays int[] NOT NULL,
  starts_at time NOT NULL,
  ends_at time NOT NULL,
  factor numeric(4,2) NOT NULL DEFAULT 1,
  CHECK (starts_at < ends_at)
);
CREATE TABLE rate (
  id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  plan_id int NOT NULL REFERENCES plan (id) ON DELETE CASCADE,
  service service_kind NOT NULL,
  prefix varchar(15) NOT NULL,
  price numeric(10,6) NOT NULL CHECK (price >= 0),
  connect_fee money_amount,
  unit_size int NOT NULL DEFAULT 60,
  valid_from timestamptz NOT NULL DEFAULT '-infinity',
  valid_to timestamptz
);
CREATE INDEX rate_prefix_idx ON rate (plan_id, service, prefix varchar_pattern_ops);
CREATE TABLE account (
  id bigserial PRIMARY KEY,
  email text,
  plan_id int NOT NULL REFERENCES plan,
  balance money_amount,
  reserved money_amount CHECK (reserved >= 0),
  credit_limit money_amount,
  available numeric(14,4) GENERATED ALWAYS AS (balance + credit_limit - reserved) STORED,
  status text NOT NULL DEFAULT 'active' CHECK (status IN ('active', 'barred', 'closed')),
  attributes jsonb NOT NULL DEFAULT '{}'::jsonb,
  version int NOT NULL DEFAULT 0
);
CREATE INDEX account_email_idx ON account (lower(email));
CREATE INDEX account_attributes_idx ON account USING gin (attributes);
CREATE TABLE subscriber (
  msisdn msisdn PRIMARY KEY,
  account_id bigint NOT NULL REFERENCES account (id) DEFERRABLE INITIALLY IMMEDIATE
);
CREATE INDEX ON subscriber (account_id);
CREATE TABLE offer (code text PRIMARY KEY, service service_kind NOT NULL, units bigint NOT NULL,
  price money_amount, validity interval NOT NULL);
CREATE TABLE bundle (
  id bigserial PRIMARY KEY,
  account_id bigint NOT NULL REFERENCES account,
  service service_kind NOT NULL,
  remaining bigint NOT NULL CHECK (remaining >= 0),
  expires_at timestamptz NOT NULL
);
CREATE INDEX ON bundle (account_id, expires_at) WHERE remaining > 0;
CREATE UNLOGGED TABLE session (
  id text PRIMARY KEY,
  msisdn msisdn NOT NULL,
  account_id bigint NOT NULL,
  rate_id bigint NOT NULL,
  destination text NOT NULL,
  reserved money_amount,
  state text NOT NULL DEFAULT 'open',
  started_at timestamptz NOT NULL
) WITH (fillfactor = 70, autovacuum_vacuum_scale_factor = 0.01);
CREATE UNIQUE INDEX one_open_session ON session (msisdn) WHERE state = 'open';
CREATE TABLE cdr (
  id bigserial,
  session_id text NOT NULL,
  account_id bigint NOT NULL,
  destination text NOT NULL,
  seconds int NOT NULL,
  bundle_seconds int NOT NULL,
  cost money_amount,
  started_at timestamptz NOT NULL,
  PRIMARY KEY (id, started_at)
);
CREATE INDEX ON cdr USING brin (started_at);
CREATE TABLE ledger (
  id bigserial PRIMARY KEY,
  account_id bigint NOT NULL,
  request_id text UNIQUE,
  amount money_amount,
  kind text NOT NULL,
  details jsonb
);
ALTER TABLE ledger ADD CONSTRAINT ledger_account_fk FOREIGN KEY (account_id) REFERENCES account (id);
ALTER TABLE ledger ADD CONSTRAINT ledger_kind CHECK (kind IN ('topup', 'usage', 'offer', 'fee'));
CREATE INDEX ON ledger (account_id, id DESC);

CREATE VIEW account_summary AS
SELECT a.id, p.code AS plan, a.balance, a.available,
       (SELECT coalesce(sum(remaining), 0) FROM bundle b WHERE b.account_id = a.id) AS units
FROM account a JOIN plan p ON p.id = a.plan_id;
CREATE OR REPLACE VIEW open_session (id, msisdn, reserved) AS
SELECT id, msisdn, reserved FROM session WHERE state = 'open';

CREATE FUNCTION count_version() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  NEW.version := OLD.version + 1;
  RETURN NEW;
END $$;
CREATE TRIGGER account_version BEFORE UPDATE ON account FOR EACH ROW EXECUTE FUNCTION count_version();

CREATE FUNCTION get_time_factor(p_at timestamptz) RETURNS numeric LANGUAGE sql STABLE AS $$
  SELECT coalesce((SELECT factor FROM time_band
                   WHERE extract(isodow FROM p_at)::int = ANY (weekdays)
                     AND (p_at AT TIME ZONE 'Europe/Berlin')::time >= starts_at
                     AND (p_at AT TIME ZONE 'Europe/Berlin')::time < ends_at
                   ORDER BY id LIMIT 1), 1)
$$;

CREATE FUNCTION find_rate(p_plan int, p_service service_kind, p_number text, p_at timestamptz)
RETURNS rate LANGUAGE sql STABLE AS $$
  SELECT * FROM rate
  WHERE plan_id = p_plan AND service = p_service AND p_number LIKE prefix || '%'
    AND valid_from <= p_at AND (valid_to IS NULL OR valid_to > p_at)
  ORDER BY length(prefix) DESC, valid_from DESC LIMIT 1
$$;

CREATE FUNCTION compute_cost(p_rate rate, p_seconds int, p_at timestamptz) RETURNS numeric
LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF p_seconds <= 0 THEN
    RETURN 0;
  END IF;
  RETURN round(p_rate.connect_fee
               + ceil(p_seconds::numeric / p_rate.unit_size) * p_rate.price * get_time_factor(p_at), 4);
END $$;

CREATE FUNCTION top_up(p_msisdn msisdn, p_amount numeric, p_request text) RETURNS numeric
LANGUAGE plpgsql SECURITY DEFINER SET search_path = public AS $$
DECLARE
  v_account_id account.id%TYPE;
  v_balance numeric;
BEGIN
  SELECT account_id INTO STRICT v_account_id FROM subscriber WHERE msisdn = p_msisdn;
  PERFORM pg_advisory_xact_lock(hashtext(p_request));
  INSERT INTO ledger (account_id, request_id, amount, kind)
  VALUES (v_account_id, p_request, p_amount, 'topup') ON CONFLICT (request_id) DO NOTHING;
  UPDATE account SET balance = balance + CASE WHEN FOUND THEN p_amount ELSE 0 END,
    attributes = jsonb_set(attributes, '{last_topup}', to_jsonb(p_amount))
  WHERE id = v_account_id RETURNING balance INTO v_balance;
  RETURN v_balance;
EXCEPTION WHEN no_data_found THEN
  RAISE EXCEPTION 'unknown subscriber %', p_msisdn USING ERRCODE = 'P0404';
END $$;

CREATE PROCEDURE buy_offer(p_account bigint, p_code text, p_at timestamptz, INOUT expires timestamptz DEFAULT NULL)
LANGUAGE plpgsql AS $$
DECLARE
  v_offer offer;
BEGIN
  SELECT * INTO STRICT v_offer FROM offer WHERE code = p_code;
  UPDATE account SET balance = balance - v_offer.price WHERE id = p_account AND available >= v_offer.price;
  IF NOT FOUND THEN
    RAISE EXCEPTION 'offer % costs %', p_code, to_char(v_offer.price, 'FM9990.00')
      USING ERRCODE = 'check_violation', CONSTRAINT = 'sufficient_funds', TABLE = 'account';
  END IF;
  INSERT INTO bundle (account_id, service, remaining, expires_at)
  VALUES (p_account, v_offer.service, v_offer.units, p_at + v_offer.validity) RETURNING expires_at INTO expires;
  INSERT INTO ledger (account_id, amount, kind, details)
  VALUES (p_account, -v_offer.price, 'offer', jsonb_build_object('code', p_code));
END $$;

CREATE FUNCTION start_session(p_id text, p_msisdn text, p_destination text, p_at timestamptz, p_seconds int DEFAULT 120)
RETURNS TABLE (result text, granted int) LANGUAGE plpgsql AS $$
DECLARE
  a account%ROWTYPE;
  r rate%ROWTYPE;
  v_cost numeric;
BEGIN
  SELECT account.* INTO a FROM account JOIN subscriber s ON s.account_id = account.id
  WHERE s.msisdn = p_msisdn FOR UPDATE OF account;
  IF NOT FOUND OR a.status <> 'active' OR a.attributes @> '{"barred": true}' THEN
    RETURN QUERY SELECT 'denied', 0;
    RETURN;
  END IF;
  r := find_rate(a.plan_id, 'voice', p_destination, p_at);
  IF r.id IS NULL THEN
    RETURN QUERY VALUES ('no_rate', 0);
    RETURN;
  END IF;
  v_cost := compute_cost(r, p_seconds, p_at);
  IF v_cost > a.available THEN
    RETURN QUERY SELECT 'no_credit'::text, 0;
    RETURN;
  END IF;
  BEGIN
    INSERT INTO session (id, msisdn, account_id, rate_id, destination, reserved, started_at)
    VALUES (p_id, p_msisdn, a.id, r.id, p_destination, v_cost, p_at);
  EXCEPTION WHEN unique_violation THEN
    RETURN QUERY SELECT 'duplicate', 0;
    RETURN;
  END;
  UPDATE account SET reserved = reserved + v_cost WHERE id = a.id;
  RETURN QUERY SELECT 'granted', p_seconds;
END $$;

CREATE FUNCTION end_session(p_id text, p_seconds int) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  s session;
  b record;
  v_left int := p_seconds;
  v_cost numeric;
BEGIN
  UPDATE session SET state = 'closed' WHERE id = p_id AND state = 'open' RETURNING * INTO s;
  IF NOT FOUND THEN
    RETURN jsonb_build_object('result', 'unknown');
  END IF;
  PERFORM 1 FROM account WHERE id = s.account_id FOR UPDATE;
  FOR b IN SELECT id, remaining FROM bundle
           WHERE account_id = s.account_id AND service = 'voice' AND remaining > 0 AND expires_at > s.started_at
           ORDER BY expires_at, id FOR UPDATE LOOP
    EXIT WHEN v_left = 0;
    UPDATE bundle SET remaining = remaining - least(v_left, b.remaining) WHERE id = b.id;
    v_left := v_left - least(v_left, b.remaining);
  END LOOP;
  SELECT compute_cost(r, v_left, s.started_at) INTO v_cost FROM rate r WHERE r.id = s.rate_id;
  UPDATE account SET reserved = reserved - s.reserved, balance = balance - v_cost WHERE id = s.account_id;
  INSERT INTO cdr (session_id, account_id, destination, seconds, bundle_seconds, cost, started_at)
  VALUES (p_id, s.account_id, s.destination, p_seconds, p_seconds - v_left, v_cost, s.started_at);
  INSERT INTO ledger (account_id, amount, kind) SELECT s.account_id, -v_cost, 'usage' WHERE v_cost > 0;
  RETURN jsonb_build_object('result', 'closed', 'cost', v_cost);
END $$;

INSERT INTO plan (code, monthly_fee, features) VALUES ('basic', 5, DEFAULT), ('plus', 12.5, ARRAY['roaming', 'volte']);
INSERT INTO time_band VALUES (1, 'peak', '{1,2,3,4,5}', '08:00', '18:00', 1.5), (2, 'weekend', '{6,7}', '00:00', '24:00', 0.5);
INSERT INTO rate (plan_id, service, prefix, price, connect_fee) VALUES
  (1, 'voice', '49', 0.09, 0), (1, 'voice', '4917', 0.19, 0.05), (2, 'voice', '', 0.49, 0), (2, 'voice', '49', 0.05, 0);
INSERT INTO offer VALUES ('talk100', 'voice', 100, 2, '30 days'), ('year', 'data', 1000, 99, '1 year');
INSERT INTO account (email, plan_id, attributes) VALUES
  ('Ann@example.com', 1, DEFAULT), ('bob@example.com', 2, '{"tags": ["vip"]}'), (NULL, 1, '{"barred": true}');
INSERT INTO subscriber VALUES ('491700001', 1), ('491700002', 2), ('491700003', 3), ('491700004', 2);
