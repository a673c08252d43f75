#include "cluster/membership/view_delta.h"

#include <gtest/gtest.h>

#include "cluster/membership/test_peer_reports.h"

namespace tessdb {
namespace {

class ViewDeltaTest : public testing::Test {
 protected:
  ViewDeltaTest() {
    peer_reports_.set_refusing(300);
    peer_reports_.report_suspicion(299, 300, Fault::kStopped);
    peer_reports_.change_view();
    message_.proposal = {peer_reports_.get_view(), "suspended node 300"};
    broadcast_.emplace(base_, message_);
  }

  Frame get_frame(bool has_base) {
    ByteView frames = broadcast_->get_frame(has_base);
    return consume_frame(frames).value();
  }
  ViewDelta get_delta() { return decode<ViewDelta>(get_frame(true).payload).value(); }

  TestPeerReports peer_reports_{192, 2};
  const View base_ = peer_reports_.get_view();
  ChosenView message_;
  std::optional<ViewBroadcast> broadcast_;
};

TEST_F(ViewDeltaTest, SuspensionAmong384NodesTakesFewBytes) {
  ASSERT_GT(message_.proposal.view.number, base_.number);
  EXPECT_EQ(get_frame(false).type, ChosenView::kType);
  EXPECT_LT(get_frame(true).payload.size(), get_frame(false).payload.size() / 20);
  EXPECT_EQ(expand_view_delta(base_, get_delta()), encode_to_string(message_));
}

TEST_F(ViewDeltaTest, OtherViewDoesNotExpandIt) {
  EXPECT_EQ(expand_view_delta(peer_reports_.get_view(), get_delta()), std::nullopt);
  View view = base_;
  view.leader = {2};
  EXPECT_EQ(expand_view_delta(view, get_delta()), std::nullopt);
}

TEST_F(ViewDeltaTest, MalformedDeltaIsIgnored) {
  ViewDelta delta = get_delta();
  delta.type = ViewDelta::kType;
  EXPECT_EQ(expand_view_delta(base_, delta), std::nullopt);
  delta = get_delta();
  delta.bytes.remove_suffix(1);
  EXPECT_EQ(expand_view_delta(base_, delta), std::nullopt);
  delta = get_delta();
  ++delta.payload_size;
  EXPECT_EQ(expand_view_delta(base_, delta), std::nullopt);
}

}  // namespace
}  // namespace tessdb
