# LIN16: a restore that failed for disk errors was never repeated (fixed)

See [LIN15](LIN15.md).
