# One actor model and one codec

## Problem

The simulator must run the real commit, membership, checkpoint and client retry code. Anything that it
replaces is untested. Disk code was the awkward part: workers must not block on a disk.

## Options

None of these was benchmarked; the choice was made on testability and code size.

| Option | Assessment |
|---|---|
| State machines that return output lists | One allocation and one copy for each message, on a path with a budget of about 1.5 µs for each request |
| An asynchronous disk interface with completion callbacks | Recovery and truncation become callback chains |
| Every thread is an actor that appends frames to a `Transport`; disk threads are actors with a blocking `FileSystem` | Chosen |

With the last option a message is encoded once, straight into the socket's buffer. Disk code is
sequential. The simulator can pause one thread of a process, because threads share nothing but frames.
The cost is one copy of each committed record and checkpoint piece into a mailbox.

## Codec

The design suggested Protocol Buffers or FlatBuffers for control messages, which implies a second, manual
format for the hot path. Boost.PFR enumerates the fields of a plain struct, so one template encodes
every message, record and file header, decodes byte strings without copying, and needs no generator.
What is lost is optional-field evolution: a change of a message needs a new `kProtocolVersion`, and a
change of a stored struct needs a new file format version.
