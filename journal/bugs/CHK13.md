# CHK13: a transaction ID no longer fits a packed epoch

- **Found by:** an independent tester of the fix of [ACL1](ACL1.md) (a model).
- **Symptom:** an application that stores an ID's opening epoch as `generation << 40 | number` got another ID back.
- **Cause:** the first version of the owner tag was in bits 44 to 62 of the epoch's number.
- **Fix:** it takes bits 16 to 23 of the generation, and 6 of the nonce. More of the nonce would make collisions of sessions likelier. From generation 65,536 on,
  which takes 655 promotions, sessions have no tag.
- **Cost:** the tag has 13 bits instead of 19.
- **Test:** `SessionTest.OpeningEpochCanBePackedInto64Bits`.
