# ADM8: import breaks identity columns

It has the cause and the fix of [PLP13](PLP13.md).
