#include "cluster/membership/view_delta.h"

#include <gtest/gtest.h>

#include "cluster/membership/test_facts.h"

namespace tessdb {
namespace {

class ViewDeltaTest : public testing::Test {
 protected:
  ViewDeltaTest() {
    facts_.set_refusing(300);
    facts_.report_suspicion(299, 300, Fault::kStopped);
    facts_.change_view();
    message_.proposal = {facts_.get_view(), "suspended node 300"};
    broadcast_.emplace(base_, message_);
  }

  Frame get_frame(bool has_base) {
    ByteView frames = broadcast_->get_frame(has_base);
    return consume_frame(frames).value();
  }
  ViewDelta get_delta() { return decode<ViewDelta>(get_frame(true).payload).value(); }

  TestFacts facts_{192, 2};
  const View base_ = facts_.get_view();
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
  EXPECT_EQ(expand_view_delta(facts_.get_view(), get_delta()), std::nullopt);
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
