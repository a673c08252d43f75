# GW180: writes that bypass a gateway ignore partial unique indexes and some checks (open, no test)

- The nodes know a partial unique index only as an ordinary index, and gateways check its uniqueness. The library and the data tools can therefore store two rows with the same key.
- The same holds for a `CHECK` that `ALTER TABLE` has added, or that needs a function of the gateway.
- docs/guarantees.md says that a unique key has one row, and makes such an exception only for foreign keys.
- A fix needs a unique key with a condition in the engine, or the nodes must refuse such writes to those tables.
