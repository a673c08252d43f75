# Sessions that a pool shares

Through PgBouncer's transaction pooling, `tessdb_last_commit_epoch()` returned another client's epoch ([DRV72](bugs/DRV72.md)). We had
concluded that no fix exists, because the pool sends nothing when it changes the client. That was wrong: it sends a `SET` if the two clients differ in
one of five reported parameters, and the gateway can make them differ.

| Option | Why not, or why |
|---|---|
| Allow the call in a later query only with a startup parameter | Sound for every pool, but it breaks each program that follows the manual of 0.4.0 |
| Recognize the pool by its startup message | It has only the user and the database, like that of psycopg |
| Carry the epoch itself in a reported parameter | The pool would send a `SET` before nearly every transaction, which doubles its round trips |
| A token in `application_name` | Applications read that value, and set it often, which looks like a change of the client |
| **A token in `DateStyle`** | Drivers check only its start, and rarely set it after a commit |

A session reports a random token from its first commit on. Another client lacks that token, so the pool sets the value, and the session forgets whose commit it
had. Only a pool sets a value with a token. A session that receives one knows that it is shared, and reports one constant marker, so the `SET`s stop when all
clients and sessions have it: each new client costs one. It then refuses the call after every end of a transaction. The constant marker also keeps a client
that has committed from getting null in an unused session.

The twin was `SET tessdb.wait_for_durability = on`, which stayed in one session while its client committed in another. The marker carries that flag.
`tessdb_transaction_id()` belongs to a transaction, so it was never affected.
