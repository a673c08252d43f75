# OVL5: an overload of medium or large reads completes almost none

- **Found by:** the overload tester (a model).
- **Symptom:** of 600 reads a second of 1,200 rows of 2 KB, 0 to 2 completed, where 80 did without an overload.
- **Causes:** each request first ran as a small one and fetched rows from all partitions, also those that were refused afterwards. And the queue paused for "other traffic",
  which was the arrival of those same requests.
- **Fix:** a program remembers whether its last four requests needed a higher class. While their client already has a request in that queue, further ones join it at once.
  One in 64 starts small, so a wrong prediction ends. Only a completed small request counts as other traffic.
- **Other options:** a prediction without the client's backlog would queue another client's small calls of the same program.
- **Not covered:** requests that each have another program still run as small ones first.
- **Cost:** one store and one comparison for each request.
- **Test:** `LargeRequestTest.BacklogOfAProgramSkipsTheClassesThatItHasExceeded`, and `ovl05_*.py`. [The measurements](../conflict_queue.md#reads).
