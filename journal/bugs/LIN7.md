# LIN7: a successor that ran as root ignored and deleted the mirror (fixed)

Found by the tester of consistency (a model). The reader accepted only files of its own user. It now also accepts those of the data directory's owner, who could change the data anyway.
The test is the script `lin07`.
