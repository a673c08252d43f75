# PLP20: a result of a domain is not rounded

It has the cause and the fix of [PLP30](PLP30.md).
