// test_client.py expects each of these tests to fail.

#include "cluster_fixture.h"

namespace tessdb {
namespace {

using KnownIssueTest = ClusterFixture;

TEST_F(KnownIssueTest, InsertsDuringASwapOfUniqueValues) {
  insert_accounts(2);
  OptimisticTransaction transaction(*client_);
  transaction.write(make_update({0}, "phone", make_phone(1)));
  EXPECT_THAT(transaction.execute(make_insert(2, "phone", make_phone(2))), IsOk());
  transaction.write(make_update({1}, "phone", make_phone(0)));
  EXPECT_THAT(transaction.commit(), IsOk());
}

TEST_F(KnownIssueTest, UnreadWriteCausesNoConflictAfterAReadByUniqueKey) {
  insert_accounts(2);
  const Program credit = make_update({0}, "balance", column("balance") + 1);
  OptimisticTransaction transaction(*client_);
  transaction.write(credit);
  ASSERT_THAT(transaction.execute(make_read(by_phone(make_phone(1)))), IsOk());
  ASSERT_THAT(client_->execute(credit), IsOk());
  EXPECT_THAT(transaction.commit(), IsOk());
}

}  // namespace
}  // namespace tessdb
