# GW17: five small differences from PostgreSQL

- **Found by:** the SQL tester (a model).
- **Symptom:** `char` padding was lost in `WITH`, two array escapes were misread, `DO UPDATE` failed without a conflict,
  and `CREATE TABLE IF NOT EXISTS` created nothing.
- **Cause:** only the main query padded, the array parser forgot which characters were escaped, and the causes of DRV6
  and DRV7.
- **Fix:** `WITH` queries pad their results and readers trim them; escaped characters are exempt from trimming and from
  the null test. See DRV6 and DRV7 for the rest.
- **Twins:** chained `WITH` queries.
- **Cost:** none.
- **Test:** `test_with_query_keeps_the_padding_of_char`, `test_escaped_array_elements_are_literal`, and those of DRV6
  and DRV7. All fail with 0.3.0.
