# Counters that are compared outside their scope

Several wrong answers came from a number that is unique only within a partition, a generation or a cluster. A model listed the
counters of the engine, the library, the gateway and the data tools, by searching for their increments and comparisons, and read
those uses. A row without a bug ID was not tested for this list. The numbers of the membership protocol were not examined.

| Counter | Unique within | Compared beyond that by | Result |
|---|---|---|---|
| Schema version; ID of a table, index or sequence | A generation | Requests, read sets, hint caches, index builds, staged tables | HIST1, HIST2, HIST3: now unique in a cluster |
| The same | A cluster | The import log in a backup | A restore omits that table |
| The same | A cluster | A running client whose cluster is replaced | The handshake refuses another cluster ID |
| The same | A cluster | An application that stores a `schema_version` and passes it to another cluster | Not detected: 32 bits leave no room for a tag. The option is for the result of `get_schema` |
| Row version | A partition and table | `row_version()`, `expect_version` | ENG1, ENG3, ENG14, ENG15, ENG16 |
| The same | A cluster | An application that keeps one across a restore | CHG4 |
| Version of a prefix or range | A generation | Read sets, `expect_version` | ENG90, found by this search |
| Version of a partition | A generation and schema version | `ReadSnapshot` | It compares both |
| The same | A partition | A worker's committed versions | Each partition has an entry, and a later term outweighs a discarded suffix |
| Epoch | A cluster | `get_epoch_status`, `wait_until_durable` | CHG4 |
| The same | One history of a cluster | The same, after a declaration | OPS44, OPS45 |
| Epoch number as a duration | One `epoch_interval`, while the group is online | Outcome retention | OPS27, CHG8 |
| Transaction ID | A cluster | `get_outcome`, a second call | CHG4 |
| Sequence value | A generation, and one hidden table | Backups, buffered inserts | OPS7, OPS19, GW24, ENG70 |
| Version of a user | A leader | Other nodes | CHG7 |
| Attempt number | A primary | Participants | The ID includes the partition and term, and the number starts at random |
| Registration number of a program | A client | Its connections | Each connection records the whole number beside the ID |
| Catalog revision | A client | Nothing | |
