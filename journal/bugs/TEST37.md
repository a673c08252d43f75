# TEST37: the scenario of 30% packet loss fails for a third of all seeds

- **Found by:** the simulator, when unrelated fixes changed its sequence of random numbers.
- **Symptom:** `NodeWithThirtyPercentLossKeepsItsDiagnosis` failed for 5 of 16 seeds. The node diagnosed its loss after 9 to 14 s
  instead of 8 s.
- **Cause:** the three late replies of a diagnosis must not overlap, and under heavy loss each takes about a second. Such delays also
  count as heals, which kept only the evidence of the last 2 s.
- **Fix:** a heal keeps a whole series of delays, each of which begins within 1.5 s after the previous one ended. The test is
  unchanged. It passes for 38 of 40 seeds, including its own; the other two diagnose after 8.2 and 9.8 s, which belongs to RES16.
- **Failed attempt:** counting a jump of the delay as new evidence without a timely reply left 6 of 40 seeds failing.
- **Cost:** three splits with gaps under 1.5 s look like packet loss however long each lasts; before, all had to lie within 2 s.
- **Test:** `LossDetectorTest.SeriesOfDelaysShowsLossHoweverLongEachTakes`.
