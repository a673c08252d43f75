"""TXN26: a cached plan must obey the current foreign keys of its table (SQL20, FK1, FK2, FK3).

Case 1: a gateway has cached a DELETE of `customer`. Through another gateway, `invoice` is dropped
and created again with ON DELETE RESTRICT in place of CASCADE. Two seconds later the DELETE must
fail, and keep the invoice. Case 2: a second foreign key of the same table references
`customer.code`, so a cached UPDATE of that column must fail. Control: the statements have a new
text, and so a new plan.
"""

import time

from reproductions.common import run_reproduction, start_cluster
from reproductions.transactions.support import Gateway

DELETION = "DELETE FROM customer WHERE id = 1"
UPDATE = "UPDATE customer SET code = code + 100 WHERE id = 2"
INVOICE = ("CREATE TABLE invoice (id int PRIMARY KEY, code int, "
           "customer_id int REFERENCES customer ON DELETE {})")


def check_promise(directory, is_control):
    suffix = " /* new text */" if is_control else ""
    with start_cluster(directory) as cluster:
        application, administrator = Gateway(cluster).connect(), Gateway(cluster).connect()
        administrator.execute("CREATE TABLE customer (id int PRIMARY KEY, code int UNIQUE)",
                              INVOICE.format("CASCADE"))
        for _ in range(3):  # A gateway that polls between the DROP and the CREATE plans again.
            administrator.execute("DROP TABLE invoice", INVOICE.format("CASCADE"),
                                  "DELETE FROM customer")
            application.execute(DELETION, DELETION, DELETION)
            administrator.execute("DROP TABLE invoice", INVOICE.format("RESTRICT"),
                                  "INSERT INTO customer VALUES (1, 1)",
                                  "INSERT INTO invoice VALUES (1, NULL, 1)")
            time.sleep(2)
            deletion = application.attempt(DELETION + suffix)
            invoice_count = administrator.query_integer("SELECT count(*) FROM invoice")
            if invoice_count == 0 or is_control:
                break
        application.execute(UPDATE, UPDATE, UPDATE, "INSERT INTO customer VALUES (2, 2)",
                            "INSERT INTO invoice VALUES (2, 2, 2)",
                            "ALTER TABLE invoice ADD FOREIGN KEY (code) REFERENCES customer (code)")
        update = application.attempt(UPDATE + suffix)
        orphan_count = administrator.query_integer(
            "SELECT count(*) FROM invoice i LEFT JOIN customer c ON c.code = i.code "
            "WHERE i.code IS NOT NULL AND c.id IS NULL")
    print(f"the DELETE got {deletion}, and the UPDATE {update}")
    return invoice_count == 1 and orphan_count == 0, (
        f"expected 1 invoice under RESTRICT and 0 orphan rows, got {invoice_count} and "
        f"{orphan_count}"
    )


run_reproduction(check_promise)
