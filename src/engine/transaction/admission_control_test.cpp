#include <gtest/gtest.h>

#include "engine/transaction/test_client.h"

namespace tessdb::transaction_testing {
namespace {

TEST(AdmissionControlTest, WorkerSendsKeepalivesOnlyWhileItPausesItsClients) {
  constexpr RequestId kKeepaliveId = 0;
  AccountCluster cluster({.min_admitted_steps = 1});
  const TestRequest read = cluster.build_request(make_read({cluster.ids[0], cluster.ids[2]}));
  cluster.deliver_frame(
      {kClient, cluster.get_primary(read.fields.header.partition).endpoint, Ping::kType, ""});
  cluster.run_for(1s);
  EXPECT_EQ(cluster.find_refusal(kKeepaliveId), std::nullopt);

  // The pause counts only the windows that have had a recent answer.
  EXPECT_EQ(cluster.find_code(cluster.send_request(read)), ErrorCode::kOk);
  cluster.hold_messages<Vote>();
  for (int count = 0; count < 4; ++count) {
    cluster.send_request(read);
  }
  EXPECT_EQ(cluster.find_refusal(kKeepaliveId), RefusalReason::kOverloaded);
}

}  // namespace
}  // namespace tessdb::transaction_testing
