# USE2: a dump's sequence with INCREMENT starts again

It has the cause and the fix of [PLP13](PLP13.md).
