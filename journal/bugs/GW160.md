# GW160: a contended statement starves behind later ones of its own gateway

- **Found by:** the tester of the clients (a model).
- **Symptom:** two FreeRADIUS servers with a gateway each accepted 37 of 1,295 logins without an address. Their allocation failed with 40001 after 10 s.
- **Cause:** a statement got one turn of excluding its gateway's other writers ([GW29](GW29.md)). If the other gateway won all attempts of that turn,
  it then lost to each later statement that had a turn.
- **Fix:** it queues for another turn whenever another statement of its gateway has one.
- **Cost:** two or more statements that cannot commit take turns for their 10 s, and delay that gateway's other commits on the table by one turn each.
- **Test:** `test_sessions_of_two_gateways_take_turns_at_the_first_row_of_a_range`, which fails without the fix.
