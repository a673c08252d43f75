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

## From 0.2.0 to 0.3.0

The commit, quorum and replication protocols change, and keeping both of each was not worth a rolling upgrade.
Servers therefore speak only version 3 to each other, and version 2 also to clients.

| When the stored active version becomes 3 | Outcome |
|---|---|
| When a process reads its voter file | Not built. The process saves that file at once, so an operator who tries the rolling upgrade of the 0.2.0 manual could not return the refused node to 0.2.0 |
| In a view of its own, like `cluster finalize` | Not built: new records would be written before that view, where 0.2.0 would still open them |
| **In the view of the cluster recovery** | Chosen. Every stop and start has one, and nothing is logged before it |

| Test of clients that link 0.2.0 | Outcome |
|---|---|
| Commit the old program | Not built: 2.1 MB compressed, and it runs only with one architecture and set of shared libraries |
| Recorded frames, or a second client in Python | Not built: neither has the old library's failover or its validation of views, which are what a server change breaks |
| **Commit the library's sources and build them without optimization** | Chosen: 184 KB, and 110 CPU seconds on a busy machine until the compiler cache has them |

The programs of 0.2.0 were also run once against the new servers: both workloads, `bench verify`, `status`, `backup`
and a gateway that stayed up during the upgrade. A kill and a rack pause caused no error.
