# OVL2: a group with slow links stops the writes of all groups

- **Found by:** the overload tester (a model). It repeats [STR14](STR14.md) on one machine.
- **Symptom:** with 5 Mbit/s on both links of one group, no write of the other groups succeeded for 14 to 40 s.
- **Causes:** forwarders put up to 64 MiB of requests in front of the log, and padded link probes took over half of the link. [The planner](OVL2_promotion.md) promoted the slow nodes in turn.
- **Fix:** forwarders have a send window and drop what has waited, a slow link gets one probe in 800 ms, and the group goes offline before the lag reaches its limit. See [flow_control.md](../flow_control.md).
- **Remaining:** the script's longest gap was 4.5 s in its one run with all fixes, against a bound of 5 s. The group can be sealed only when its witnesses have the log, probably the cause of that gap.
- **Cost:** a burst of forwarded requests needs a few round trips to open the window. A link that breaks within 800 ms of a late probe is reported that much later.
- **Tests:** `FlowControlTest.Forwarder*` and `LinkProberTest`.
