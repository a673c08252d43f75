# LIN12

See [API7](API7.md), which has the same cause.
