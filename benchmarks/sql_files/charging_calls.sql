-- One transaction of the charging mix, as a call of charging_functions.sql. A wrong answer divides
-- by zero. The fifth power of a uniform number has the Zipf(0.8) distribution.
\set kind random(1, 100)
\set imsi permute(int(:subscribers * pow(random(0, 1000000006) / 1000000007.0, 5) - 0.499), :subscribers)
\if :kind <= 18 or (:kind <= 80 and :reserved_count = :settled_count)
  \set key :reserved_count * 4096 + :client_id
  SELECT start_session(:key, :imsi, 1, 10) AS answer \gset
  \set expected 20
  \set reserved_count :reserved_count + 1
\elif :kind <= 62
  \set key random(:settled_count, :reserved_count - 1) * 4096 + :client_id
  \set sequence :sequence + 1
  SELECT update_session(:key, :sequence, 0, 10, 'rating group 1') AS answer \gset
  \set expected 20
\elif :kind <= 80
  \set key :settled_count * 4096 + :client_id
  SELECT end_session(:key, 3) AS answer \gset
  \set expected 6
  \set settled_count :settled_count + 1
\elif :kind <= 90
  SELECT get_balance('+49' || :imsi) AS answer \gset
  \set expected greatest(:answer, 1)
\else
  SELECT route_forwarded_call('+49' || :imsi) AS answer \gset
  \set expected case when :imsi % 10 = 0 then :imsi + 1 else :imsi end
\endif
\set check 1 / case when :answer = :expected then 1 else 0 end
