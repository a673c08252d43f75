# MEMB249: a simulated recovery after a declaration discards a durable epoch

The check of seed 4700005927 was right. See [RST3](RST3.md).
