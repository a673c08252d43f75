# USE9: SQLAlchemy cannot connect through asyncpg

It has the cause and the fix of [USE6](USE6.md).
