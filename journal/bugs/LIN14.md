# LIN14: an arbitrator that could not save a mirror exited with code 0 (fixed)

Found by the tester of consistency (a model). See [RST12](RST12.md), and its test `ExitFailsUntilTheMirrorIsOnDisk`.
