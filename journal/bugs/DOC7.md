# DOC7: a busy host causes false diagnoses of packet loss

- **Found by:** the developers (models), who recorded it in `journal/packet_loss.md` and `journal/simulator.md`. A tester (a
  model) ran the attempts below.
- **Symptom:** healthy nodes stay suspended. In 2 of 768 runs with 36 nodes, not all were live after 30 s.
- **Cause:** a reply that the scheduler delays counted as a lost packet.
- **Fix:** a late reply counts only if TCP has retransmitted a packet of that path, and the peer has not reported it as a
  duplicate. See RES16.
- **Attempts:** 24 busy loops on the core of 12 or 36 nodes did not repeat it on c2b5e71. On 8b086cf, at a load average of 90
  on 32 cores, a healthy node diagnosed loss in one of two runs with another node's packet loss.
- **Cost:** loss behind a TCP proxy is not diagnosed.
- **Test:** `DelaysDoNotCountAsPacketLoss`, which fails without the fix, and `LossDetectorTest.DelaysWithoutALossAreNoEvidence`.
