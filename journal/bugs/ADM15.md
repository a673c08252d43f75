# ADM15: a restore to a point in time lacks the positions of sequences

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** after `setval(..., 5000)` and a restore to 2 s later, `nextval` returned 1, and `INSERT` failed with 23505.
- **Cause:** a consumer that catches up joins epochs until one has a visible change or a catalog change. A write of a sequence is neither, so it got the
  epoch and time of the next change, and a restore omits that batch whole.
- **Fix:** a write of a sequence also ends a batch, for subscriptions of all tables. The other writes that an archive stores are those of staged tables, which matter only from the catalog change that publishes them.
- **Cost:** such a consumer gets one more empty batch for each epoch with only a reservation.
- **Tests:** `test_point_has_the_sequence_positions_of_its_epoch`, for `setval` and `nextval`, and `adm15_*.py`.
