// The limits that a worker applies to clients. testing/sim_kernel tests the ends together.

#include <gmock/gmock.h>

#include "channel/test_worker.h"
#include "protocol/frame_rules.h"

namespace tessdb {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

std::string make_frame(std::size_t size, MessageFamily family = MessageFamily::kClient) {
  return encode_to_string(static_cast<std::uint32_t>(size), make_message_type(family, 0)) +
         std::string(size, 'x');
}

class ChannelTransportTest : public testing::Test {
 protected:
  void send_bytes(ActorIndex connection, const std::string& bytes, std::uint64_t credit = 0) {
    std::uint64_t& offset = offsets_[connection];
    worker_->receive_segment(
        connection,
        {{SegmentKind::kData, true, kControlActor, kFirstWorkerActor, 1, offset, credit}, {bytes}});
    offset += bytes.size();
  }
  void send_reply(std::size_t request_index, std::size_t size) {
    worker_->channels.get_send_buffer(worker_->requests.at(request_index).sender, Urgency::kPaced)
        .append(make_frame(size));
  }
  void expect_closed(SegmentKind kind, const std::string& reason) {
    worker_->run_iteration();
    const ChannelSegment segment = worker_->list_sent_segments().back().segment;
    EXPECT_EQ(segment.header.kind, kind);
    EXPECT_THAT(std::string(segment.bytes.bytes), HasSubstr(reason));
    worker_->channels.set_client_input_paused(false);
    worker_->run_iteration();
    EXPECT_THAT(worker_->failures, ElementsAre(Pair(testing::_, HasSubstr(reason))));
  }

  std::optional<ChannelTestWorker> worker_{std::in_place};
  std::map<ActorIndex, std::uint64_t> offsets_;
};

TEST_F(ChannelTransportTest, RequestHasTheRoleAndUserOfItsConnection) {
  const std::string frame = make_frame(10);
  send_bytes(1, frame + frame.substr(0, 3));
  send_bytes(1, frame.substr(3));
  worker_->run_iteration();
  ASSERT_EQ(worker_->requests.size(), 2);
  for (const ChannelTestWorker::Request& request : worker_->requests) {
    EXPECT_TRUE(request.sender.is_client());
    EXPECT_EQ(request.role, Role::kRead);
    EXPECT_EQ(request.user, "reader");
    EXPECT_EQ(request.payload, std::string(10, 'x'));
  }
}

TEST_F(ChannelTransportTest, ClientMayNotSendFramesOfNodes) {
  for (const MessageFamily family : {MessageFamily::kSession, MessageFamily::kTransaction,
                                     MessageFamily::kReplication, MessageFamily::kLocal}) {
    worker_.emplace();
    offsets_.clear();
    send_bytes(1, make_frame(1, family) + make_frame(1));
    expect_closed(SegmentKind::kReject, "may not carry a frame of type");
    EXPECT_TRUE(worker_->requests.empty());
  }
}

TEST_F(ChannelTransportTest, OversizedFrameIsRejectedByItsHeader) {
  send_bytes(1, make_frame(kMaxClientPayloadSize + 1).substr(0, kFrameHeaderSize));
  expect_closed(SegmentKind::kReject, "frame payload size is");
}

TEST_F(ChannelTransportTest, ClientMayNotExceedTheWindow) {
  worker_->channels.set_client_input_paused(true);
  send_bytes(1, make_frame(kChannelWindow - kFrameHeaderSize));
  send_bytes(1, make_frame(0));
  expect_closed(SegmentKind::kReject, "window");
  EXPECT_TRUE(worker_->requests.empty());
}

TEST_F(ChannelTransportTest, GapClosesTheChannel) {
  send_bytes(1, make_frame(1));
  offsets_[1] += make_frame(1).size();
  send_bytes(1, make_frame(1));
  expect_closed(SegmentKind::kClose, "lost a segment");
  EXPECT_EQ(worker_->requests.size(), 1);
}

TEST_F(ChannelTransportTest, ClientsTakeTurnsWithinTheReadTarget) {
  const std::string frame = make_frame(kClientReadTarget);
  send_bytes(1, frame + frame + frame);
  send_bytes(2, frame + frame + frame);
  for (std::size_t count = 1; count <= 6; ++count) {
    EXPECT_EQ(worker_->run_iteration(), count < 6 ? worker_->now : kNever);
    ASSERT_EQ(worker_->requests.size(), count);
  }
  EXPECT_NE(worker_->requests[1].sender, worker_->requests[2].sender);
  EXPECT_NE(worker_->requests[2].sender, worker_->requests[3].sender);
}

TEST_F(ChannelTransportTest, UnsentRepliesStopTheReading) {
  worker_.emplace(NetworkSettings{.client_send_buffer_bytes = kKiB});
  send_bytes(1, make_frame(1));
  worker_->run_iteration();
  send_reply(0, 2 * kChannelWindow - kFrameHeaderSize);
  worker_->run_iteration();
  send_bytes(1, make_frame(1));
  worker_->run_iteration();
  EXPECT_GT(worker_->run_iteration(), worker_->now);
  EXPECT_EQ(worker_->requests.size(), 1);
  send_bytes(1, "", /*credit=*/kChannelWindow);
  while (worker_->run_iteration() == worker_->now) {
  }
  EXPECT_EQ(worker_->requests.size(), 2);
}

TEST_F(ChannelTransportTest, LargestClientIsClosedAboveTheTotalLimit) {
  worker_.emplace(NetworkSettings{.total_client_buffer_bytes = 3 * kMiB});
  send_bytes(1, make_frame(1));
  send_bytes(2, make_frame(1));
  worker_->run_iteration();
  send_reply(0, 2 * kMiB);
  send_reply(1, 3 * kMiB);
  expect_closed(SegmentKind::kClose, "total_client_buffer_bytes");
  EXPECT_EQ(worker_->failures.at(0).first, worker_->requests[1].sender);
  EXPECT_LT(worker_->metrics.get_gauge("client_channel_buffer_bytes", "").get(), 2 * kMiB);
}

TEST_F(ChannelTransportTest, ClientThatGivesNoCreditIsClosedAfterTheSendTimeout) {
  worker_.emplace(NetworkSettings{.send_timeout = 1s});
  send_bytes(1, make_frame(1));
  worker_->run_iteration();
  send_reply(0, kMiB);
  const TimePoint start_time = worker_->now;
  while (worker_->metrics.get_counter("dropped_channels_total", "").get() == 0) {
    worker_->now = worker_->run_iteration();
  }
  EXPECT_GE(worker_->now - start_time, 1s);
  EXPECT_LE(worker_->now - start_time, 2s);
  expect_closed(SegmentKind::kClose, "send_timeout");
}

TEST_F(ChannelTransportTest, QueuedRequestsPrecedeTheDisconnection) {
  worker_->channels.set_client_input_paused(true);
  send_bytes(1, make_frame(1));
  worker_->receive_segment(1, {{SegmentKind::kClose, true, kControlActor, kFirstWorkerActor, 1}});
  worker_->run_iteration();
  EXPECT_TRUE(worker_->failures.empty());
  worker_->channels.set_client_input_paused(false);
  worker_->run_iteration();
  EXPECT_EQ(worker_->requests.size(), 1);
  EXPECT_EQ(worker_->failures.size(), 1);
  EXPECT_EQ(worker_->metrics.get_gauge("client_channel_buffer_bytes", "").get(), 0);
}

}  // namespace
}  // namespace tessdb
