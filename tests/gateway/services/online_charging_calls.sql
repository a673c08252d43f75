-- The requests and reports of online_charging.sql.
SELECT top_up('491700001', 10, 'r1');
SELECT top_up('491700001', 10, 'r1');
SELECT top_up('491700002', 20.5, 'r2');
SELECT top_up('491700009', 1, 'r3');
SELECT top_up('x', 1, 'r4');
CALL buy_offer(1, 'talk100', '2027-01-04 09:00+00');
CALL buy_offer(1, 'year', '2027-01-04 09:00+00');
SELECT * FROM start_session('s1', '491700001', '49171234', '2027-01-04 10:00+00');
SELECT * FROM start_session('s2', '491700001', '4930', '2027-01-04 10:01+00');
SELECT * FROM start_session('s3', '491700003', '4930', '2027-01-04 10:01+00');
SELECT * FROM start_session('s4', '491700002', '1555', '2027-01-09 23:30+00', p_seconds => 600);
SELECT * FROM start_session('s5', '491700004', '4930', '2027-01-05 20:00+00');
SELECT * FROM open_session ORDER BY id;
SELECT end_session('s1', 170);
SELECT end_session('s1', 170);
SELECT end_session('s4', 61) ->> 'cost';
SELECT * FROM start_session('s6', '491700001', '4930', '2027-02-04 10:01+00');
SELECT end_session(id, 30) FROM (VALUES ('s5'), ('s6')) v (id);
SELECT * FROM account ORDER BY id;
SELECT * FROM account_summary WHERE id = 1;
SELECT plan, sum(balance) FROM account_summary GROUP BY plan ORDER BY plan;
SELECT id FROM account WHERE lower(email) = 'ann@example.com';
SELECT code FROM plan WHERE features @> ARRAY['volte'] OR 'roaming' = ANY (features) OR features && '{x}';
SELECT * FROM time_band ORDER BY starts_at;
SELECT code, validity FROM offer ORDER BY validity DESC;
INSERT INTO ledger (account_id, amount, kind) VALUES (9, 1, 'fee');
INSERT INTO ledger (account_id, amount, kind) VALUES (1, 1, 'gift');
UPDATE account SET available = 0 WHERE id = 1;
SELECT account_id, amount, sum(amount) OVER (PARTITION BY account_id ORDER BY id) AS running
FROM ledger ORDER BY account_id, id;
SELECT * FROM (SELECT account_id, cost, row_number() OVER w AS position, lag(cost) OVER w AS previous
               FROM cdr WINDOW w AS (PARTITION BY account_id ORDER BY started_at DESC)) c
WHERE position <= 2 ORDER BY 1, 3;
SELECT account_id, sum(cost), rank() OVER (ORDER BY sum(cost) DESC),
       round(100 * sum(cost) / sum(sum(cost)) OVER (), 1) AS share
FROM cdr GROUP BY account_id ORDER BY 3;
SELECT a.id, a.balance - coalesce(sum(l.amount), 0) AS difference
FROM account a LEFT JOIN ledger l ON l.account_id = a.id GROUP BY a.id ORDER BY 1;
SELECT a.id, count(c.id), coalesce(sum(c.cost), 0) FROM account a LEFT JOIN cdr c ON c.account_id = a.id
GROUP BY a.id ORDER BY a.id;
SELECT p.code, count(*) FROM plan p JOIN account a ON a.plan_id = p.id JOIN cdr c ON c.account_id = a.id
JOIN session s ON s.msisdn <> c.destination AND s.account_id = a.id GROUP BY 1 ORDER BY 1;
SELECT d::date, count(c.id) FROM generate_series('2027-01-03'::date, '2027-01-06'::date, '1 day') d
LEFT JOIN cdr c ON c.started_at::date = d::date GROUP BY 1 ORDER BY 1;
SELECT to_char(date_trunc('month', started_at), 'Mon YYYY'), to_char(sum(cost), 'FM999,990.00'),
       sum(seconds) * interval '1 second', avg(seconds)::numeric(8,1)
FROM cdr GROUP BY date_trunc('month', started_at) ORDER BY date_trunc('month', started_at);
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY seconds) FROM cdr;
SELECT id FROM account EXCEPT SELECT account_id FROM cdr;
SELECT id FROM account INTERSECT SELECT account_id FROM cdr ORDER BY 1;
SELECT jsonb_object_agg(kind, total) FROM (SELECT kind, sum(amount) AS total FROM ledger GROUP BY kind) t;
SELECT attributes #>> '{tags,0}', attributes - 'tags', jsonb_typeof(attributes -> 'tags') FROM account ORDER BY id;
SELECT tag FROM account, jsonb_array_elements_text(attributes -> 'tags') tag;
SELECT sign(balance), div(balance, 2), power(10, 2)::int, power(10::numeric, -2), sqrt(16.0::float8) FROM account ORDER BY id;
SELECT age('2027-03-01'::timestamp, '2027-01-15'), make_date(2027, 1, 31), to_date('20270131', 'YYYYMMDD');
SELECT n, prefix FROM unnest(ARRAY['49', '4917']) WITH ORDINALITY AS t (prefix, n);
