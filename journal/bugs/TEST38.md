# TEST38: the simulator aborts if a restarted node stops before it votes

- **Found by:** the simulator: seed 700004044, one of 10,000 from 700000000 on 1dec5ff.
- **Symptom:** `tessdb_sim` ends with `std::out_of_range`.
- **Cause:** the wait of 089a72f in `survivor_faults.cpp` calls `Simulation::get_incarnation` for a process that does not run. The
  product is not involved.
- **Fix:** the wait asks for the incarnation only while the process runs.
