# TEST80: a gateway with 52 MiB of 179 refuses a session for lack of memory

- **Found by:** a fixer (a model). `test_all_sessions_stay_within_host_memory[prepare_long_text]` failed in every run on a new machine, also with release 0.5.0.
- **Wrong guess:** a race between the test's last login and the release of the closed sessions. A wait for the login changed nothing, and was reverted.
- **Cause:** a parse tree counted as 64 bytes for each byte of its text, including spaces. Two statements of 1 MB of spaces "needed" 137 MB, and 136.6 MB were free.
  So the result depended on the resident size of an idle gateway, of which 21 MiB were pages of the program on this kernel.
- **Fix:** a space counts as 2 bytes. The test now also fills the gateway's memory, which the estimate had prevented.
- **Cost:** one more pass over the text of a statement that is parsed.
- **Test:** that test, unchanged.
