# TEST14: the survival check waits for the promotion

- **Found by:** the reviewer of the tests (a model).
- **Symptom:** requests that failed during a promotion passed.
- **Fix:** the write starts when the survivors return, and waits for a view only if a group has gone offline before that. Within 1 s of a heal, its client has an `unavailable_timeout`
  of 1 s instead of 250 ms: the links carry nothing until TCP retransmits or a link is reset, and no node serves until then (seed 810005339 on 9577e09).
- **Test:** seeds 1 to 1,000 of the simulator.
