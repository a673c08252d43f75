# STR12: `charging` fails requests in all groups when several hosts lack CPU time (open, no test)

- **Found by:** [runs on 24 machines](../time_breakdown.md), of which several lost half of their CPU time.
- **Symptom:** timeouts and unknown outcomes at 250,000 tx/s, while the median worker is a third busy.
- **Main cause,** found on 48 machines: their hosts limit the packet rate, and [nothing was paced](../congestion_pacing.md).
- **Other removed causes:** the leader's packets for the [guard](../write_guard.md#messages-in-proportion-to-the-need), a slow leader that kept its role, replies that
  [waited for a slow backup's whole backlog](../large_clusters.md#a-reply-that-waited-for-the-end-of-the-load), and [send windows](../overload_feedback.md#2-delay-is-not-a-backlog) that closed when the round trip rose.
  The share of each is unknown. Later, [retries of refused writes](../overload_feedback.md#4-retries-of-refused-writes), status requests and the guard's fallbacks were limited.
- **Reproduction:** [a run of `scale_benchmark`](../write_guard.md#uneven-machines), in which the guard causes most of the delay of healthy groups.
- **Remaining leads:** with hosts that stop for 60 ms on average, `scale_benchmark` shows suspensions, and refusals of all writes when the leader or a group is silent for four epochs.
  Requests that a slow disk refuses stay in the client's retry queue until their timeout.
