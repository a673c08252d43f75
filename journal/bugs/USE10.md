# USE10: a dump loses a partial unique index with a list

It has the cause and the fix of [USE11](USE11.md).
