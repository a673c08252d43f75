-- One transaction of the telco mix, as a call of telco_functions.sql.
-- A wrong answer divides by zero, which makes pgbench fail.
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
  FROM route_call('+49' || :imsi) \gset
\elif :kind <= 44
  SELECT imsi AS answer, profile FROM get_profile(:imsi) \gset
\elif :kind <= 54
  SELECT update_location(:imsi, :other, 'msc-1.core.example.net');
  \set answer :imsi
\elif :kind <= 74 or (:kind <= 94 and not :sessions_differ)
  SELECT reserve_credit(:imsi, :session_id, :amount) AS granted \gset
  \set answer :imsi + :granted - :amount
  \set reserved_count :reserved_count + 1
\elif :kind <= 94
  SELECT settle_call(:imsi, :session_id, 1) AS used \gset
  \set answer :imsi + :used - 1
  \set settled_count :settled_count + 1
\elif :kind <= 98
  SELECT transfer_credit(:imsi, :other, :amount);
  \set answer :imsi
\elif :kind = 99
  SELECT update_profile(:imsi, :new_profile) AS answer \gset
\else
  SELECT * FROM read_balances(:imsi, :other);
  \set answer :imsi
\endif
\set check 1 / case when :answer = :imsi then 1 else 0 end
