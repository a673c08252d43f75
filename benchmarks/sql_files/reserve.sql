-- A reservation of rating_service.sql as one statement. A wrong answer divides by zero.
\set imsi random(0, :last_imsi)
\set session random(0, 1000000000000000000)
WITH request AS (
  SELECT a.id AS account_id, a.balance, s.granted AS previous_grant
  FROM device d JOIN account a ON a.id = d.account_id
  LEFT JOIN charging_session s ON s.session_id = :session::text WHERE d.imsi = :imsi),
tariff AS (SELECT price FROM rate WHERE prefix = ANY(:prefixes) ORDER BY length(prefix) DESC LIMIT 1),
best AS (
  SELECT b.bundle_id, b.remaining FROM request r JOIN bundle b ON b.account_id = r.account_id
  WHERE b.remaining > 0 AND b.expires_at > now() ORDER BY b.priority, b.expires_at LIMIT 1),
decision AS (
  SELECT r.account_id, t.price, b.bundle_id,
         LEAST(:seconds::bigint, COALESCE(b.remaining, r.balance / t.price)) AS granted
  FROM request r JOIN tariff t ON true LEFT JOIN best b ON true WHERE r.previous_grant IS NULL),
debit_bundle AS (UPDATE bundle b SET remaining = b.remaining - d.granted FROM decision d
  WHERE b.account_id = d.account_id AND b.bundle_id = d.bundle_id),
debit_money AS (UPDATE account a SET balance = a.balance - d.granted * d.price FROM decision d
  WHERE a.id = d.account_id AND d.bundle_id IS NULL),
created AS (INSERT INTO charging_session (session_id, account_id, price, bundle_id, granted)
  SELECT :session::text, account_id, price, bundle_id, granted FROM decision RETURNING granted)
SELECT COALESCE(r.previous_grant, c.granted) AS granted FROM request r LEFT JOIN created c ON true \gset
\set check 1 / case when :granted = :seconds then 1 else 0 end
