-- One transaction of the telco mix. A wrong answer divides by zero, which makes pgbench fail.
-- The tenth power of a uniform number has the Zipf(0.9) distribution. A client's session number
-- determines its subscriber, so that it can settle its oldest session.
\set kind random(1, 100)
\set sessions_differ :reserved_count > :settled_count
\set number case when :kind >= 55 and :kind <= 74 then :reserved_count else :settled_count end
\set session_id :number * 4096 + :client_id
\set draw case when :kind >= 55 and :kind <= 94 then abs(hash(:session_id) % 1000000007) else random(0, 1000000006) end
\set imsi permute(int(:subscribers * pow(:draw / 1000000007.0, 10) - 0.499), :subscribers)
\set other (:imsi + random(1, :subscribers - 1)) % :subscribers
\set amount random(1, 100)
\if :kind <= 30
  SELECT imsi AS answer, status, location, serving_node, forwarding_number
  FROM subscriber WHERE msisdn = '+49' || :imsi \gset
\elif :kind <= 44
  SELECT imsi AS answer, msisdn, status, location, serving_node, forwarding_number, balance,
    reserved, spent, profile FROM subscriber WHERE imsi = :imsi \gset
\elif :kind <= 54
  UPDATE subscriber SET location = :other, serving_node = 'msc-1.core.example.net'
  WHERE imsi = :imsi RETURNING imsi AS answer \gset
\elif :kind <= 74 or (:kind <= 94 and not :sessions_differ)
  WITH debit AS (
    UPDATE subscriber SET balance = balance - :amount, reserved = reserved + :amount
    WHERE imsi = :imsi AND balance >= :amount RETURNING imsi)
  INSERT INTO call_session SELECT :imsi, :session_id, :amount, now() FROM debit
  RETURNING imsi AS answer \gset
  \set reserved_count :reserved_count + 1
\elif :kind <= 94
  WITH ended AS (
    DELETE FROM call_session WHERE imsi = :imsi AND session_id = :session_id RETURNING granted)
  UPDATE subscriber SET reserved = reserved - granted, spent = spent + least(granted, :amount),
    balance = balance + granted - least(granted, :amount)
  FROM ended WHERE imsi = :imsi RETURNING imsi AS answer \gset
  \set settled_count :settled_count + 1
\elif :kind <= 98
  WITH debit AS (
    UPDATE subscriber SET balance = balance - :amount WHERE imsi = :imsi AND balance >= :amount
    RETURNING imsi AS payer)
  UPDATE subscriber SET balance = balance + :amount FROM debit WHERE imsi = :other
  RETURNING payer AS answer \gset
\elif :kind = 99
  UPDATE subscriber SET profile = :new_profile WHERE imsi = :imsi RETURNING imsi AS answer \gset
\else
  SELECT a.imsi AS answer, a.balance, b.balance AS other_balance FROM subscriber a, subscriber b
  WHERE a.imsi = :imsi AND b.imsi = :other \gset
\endif
\set check 1 / case when :answer = :imsi then 1 else 0 end
