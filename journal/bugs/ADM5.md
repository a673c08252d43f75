# ADM5: CSV exchange fails for the types of SQL

It has the cause and the fix of [ADM4](ADM4.md).
