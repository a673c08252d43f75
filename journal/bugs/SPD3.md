# SPD3: `charging` fails requests while several hosts lose half of their CPU time

- **Found by:** a developer (a model), on 24 machines. [The runs](../round_trips.md#faults) have the figures.
- **Symptom:** 78,362 of 27.8 million requests failed, in two periods of 12 and 3 s. Most messages named a worker with a backlog.
- **Cause:** not traced. In the first period a node finished its copy, and a slow one was suspended and resumed three times.
- **Open.** No fix was tried.
- **Test:** none.
