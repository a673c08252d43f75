# PLP18

See [PLP17](PLP17.md), which has the same cause.
