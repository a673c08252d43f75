# GEO24: import succeeds across a promotion without its sequence advance

It has the cause and the fix of [ADM19](ADM19.md).
