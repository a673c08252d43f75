-- The tables of the telco workload. Every subscriber starts with a balance of 10^9.
CREATE TABLE subscriber (
  imsi bigint PRIMARY KEY, msisdn text NOT NULL UNIQUE, status int NOT NULL DEFAULT 1,
  location bigint NOT NULL DEFAULT 0, serving_node text NOT NULL DEFAULT 'msc-0.core.example.net',
  forwarding_number text, balance bigint NOT NULL DEFAULT 1000000000 CHECK (balance >= 0),
  reserved bigint NOT NULL DEFAULT 0, spent bigint NOT NULL DEFAULT 0, profile text NOT NULL);
CREATE TABLE call_session (
  imsi bigint, session_id bigint, granted bigint NOT NULL, started_at timestamptz NOT NULL,
  PRIMARY KEY (imsi, session_id)) WITH (partition_key = 'imsi');
