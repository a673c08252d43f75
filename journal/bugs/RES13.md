# RES13: registered programs take a node past its share

- **Found by:** the limits tester (a model).
- **Symptom:** five clients with 1,000 programs each took over 640 MiB.
- **Cause:** registrations and their compiled forms were limited only for each connection.
- **Fix:** a worker keeps 16 MiB of distinct registrations and about 32 MiB of compiled forms. A further registration is
  ignored, so the client sends the program with its request.
- **Cost:** beyond these limits, programs are compiled again, and some requests take a second round trip.
- **Test:** `ProgramRegistryTest.LimitsRegistrationsAndTheirCompiledForms`.
