# DOC7: a busy host causes false diagnoses of packet loss

- **Found by:** the developers (models), who recorded it in `journal/packet_loss.md` and `journal/simulator.md`. A tester (a
  model) ran the attempts below.
- **Symptom:** healthy nodes stay suspended. In 2 of 768 runs with 36 nodes, not all were live after 30 s.
- **Suspected cause:** a reply that the scheduler delays counts as a late reply.
- **Status:** open. Not repeated, and there is no test. All processes shared one core with 24 busy loops for 8 s: 12 nodes
  at normal priority, and 12 and 36 nodes at nice 12, one run each. No node logged packet loss, and all were live within 1.3
  s after the loops ended. The 36 nodes did not serve while the loops ran. The recorded runs also had rack failures or
  splits, which were not tried.
- **Build:** the figures are from c2b5e71, on a busy machine.
