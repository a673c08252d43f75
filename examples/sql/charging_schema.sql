-- The tables of prepaid_charging.py and PrepaidCharging.java.
CREATE TABLE account (
  imsi bigint PRIMARY KEY,
  msisdn text UNIQUE,
  balance bigint NOT NULL CHECK (balance >= 0)
);

CREATE TABLE charge (
  imsi bigint,
  charge_id bigint,
  amount bigint NOT NULL,
  charged_at timestamptz NOT NULL DEFAULT now(),
  PRIMARY KEY (imsi, charge_id)
) WITH (partition_key = 'imsi');

INSERT INTO account VALUES (262011234567890, '+491701234567', 100);
