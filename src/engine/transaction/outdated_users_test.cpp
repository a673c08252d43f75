#include <gmock/gmock.h>

#include "engine/transaction/test_client.h"
#include "protocol/user_messages.h"

namespace tessdb::transaction_testing {
namespace {

TEST(OutdatedUsersTest, NodeRefusesClientsUntilItsUsersAreConfirmed) {
  AccountCluster cluster;
  const TestRequest debit = cluster.build_request(make_debit(cluster.ids[0], 30));
  cluster.broadcast_message(UsersConfirmation{false});
  EXPECT_EQ(cluster.find_refusal(cluster.send_request(debit)), RefusalReason::kNotServing);
  cluster.broadcast_message(UsersConfirmation{true});
  cluster.run_until_idle();
  EXPECT_THAT(cluster.get_values(cluster.send_request(debit)), testing::ElementsAre(70));
}

TEST(OutdatedUsersTest, PrimaryRefusesWhatASuspendedNodeForwards) {
  AccountCluster cluster;
  const TestRequest debit = cluster.build_request(make_debit(cluster.ids[0], 30));
  const TestNode& forwarder = cluster.get_primary({2});
  View view = cluster.get_view();
  ++view.number.value;
  std::erase_if(view.groups[1].live,
                [&](Member member) { return member.node == forwarder.endpoint.node; });
  cluster.deliver_frame({get_control_endpoint(NodeId{1}), cluster.get_primary({0}).endpoint,
                         InstallView::kType, encode_to_string(InstallView{view})});
  EXPECT_EQ(cluster.find_refusal(cluster.send_request(debit.get_message(), &forwarder)),
            RefusalReason::kNotPrimary);
  EXPECT_EQ(cluster.find_code(cluster.send_request(debit.get_message(), &cluster.get_primary({1}))),
            ErrorCode::kOk);
}

}  // namespace
}  // namespace tessdb::transaction_testing
