# Versions and migration

## Problem

0.1.0 encodes every struct by position and requires equal protocol versions. Any new field broke stored data,
and any upgrade needed a stop.

## Options

| Option | Outcome |
|---|---|
| Tags on every field, as in Protocol Buffers | Not built: it adds bytes and branches to each request and log record, and needs a second description of each struct |
| **A length prefix on control and stored structs, so that fields can be appended** | Chosen. Messages on the request path stay positional and get new type numbers |
| A tool that rewrites a data directory | Not built: it needs twice the disk, and its own rules for a power loss |
| **Conversion while reading, in `src/cluster/migration`** | Chosen. Old files stay valid until checkpoints replace them, and no other code knows format 1 |
| Wire compatibility with 0.1.0 | Not built: its processes reject every other version, so a mixed cluster would need the whole old protocol in the new program |

## Testing a release that does not exist yet

`tessdb_next_version` is the same program with a higher maximum version. It shows that negotiation, rollback and
`cluster finalize` work under load. It cannot show that a future change of a format is compatible; that needs the
fixtures of each release.
