# A package for the client library

## Problem

Up to 0.4.0, the package `tessdb` held `libtessdb.so.0.4`. An upgrade removed that file, so an application of 0.4.0 on the same host no longer started,
although the new servers accept it.

## Options

| Option | Result |
|---|---|
| `tessdb` keeps the headers and depends on `libtessdb0.5` | Servers need a second file for a library that they do not load, and the documented installation of one `.deb` fails |
| `tessdb`, `libtessdb0.5` and `libtessdb-dev`, as is usual in Debian | Chosen. Server hosts install one file as before. A host that builds applications needs the two others |

That serves later upgrades, but `tessdb` 0.4.0 still owns its library.

| Option | Result |
|---|---|
| Build `libtessdb0.4` from the sources in `tests/fixtures` | An operator who overlooks it loses the library, and it is not the binary that the application was tested with |
| `preinst` saves the file, and `postinst` restores it | Applications cannot start between the two |
| `preinst` copies it from `/usr/lib` to the multiarch directory | Chosen. The loader finds one of the two at every moment. No package owns the copy; `postrm purge` removes it |

## What failed

CPack generates scripts that call `ldconfig` for every package with a library, unless it has its own. lintian rejects those, and they fail without root.
The library's package therefore has two empty scripts and a trigger.
