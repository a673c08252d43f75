# PLP14: a regular expression takes the first match instead of the longest

- **Found by:** the tester of SQL functions (a model).
- **Symptom:** `regexp_replace('00441234', '^(?:0|00)', '')` removed one zero, and some escapes and groups differed.
- **Cause:** Boost's matcher has Perl's rules, and its POSIX mode covers neither lazy quantifiers nor `(?`.
- **Fix:** a parser of PostgreSQL's syntax and a matcher with its rules (`regex_parser`, `regex_automaton`,
  `regex_matcher`). The automaton finds the match, and the groups then divide it as in PostgreSQL's `regexec.c`,
  written from memory of that algorithm. 90,000 random patterns agree with PostgreSQL 15. Patterns with lazy and
  greedy parts are no longer refused.
- **Also considered:** choosing the POSIX mode for more patterns. It leaves the groups of repetitions wrong, and
  cannot yield (PLP15).
- **Cost:** not measured. Escapes that only Perl has, such as `\z` and `\Q`, now fail with 2201B as in PostgreSQL.
- **Test:** `test_regular_expressions.py`.
