#include "io/socket_batch.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

namespace tessdb {
namespace {

struct SocketPair {
  SocketPair() {
    std::array<int, 2> sockets{};
    TESSDB_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()) == 0);
    sender = FileDescriptor(sockets[0]);
    receiver = FileDescriptor(sockets[1]);
  }

  FileDescriptor sender;
  FileDescriptor receiver;
  std::string sent_text;
  std::array<char, 16> received_text{};
  int result = 0;
};

TEST(SocketBatchTest, GivesTheSameResultsWithAndWithoutIoUring) {
  for (const bool may_use_io_uring : {false, true}) {
    SocketBatch batch(may_use_io_uring);
    std::vector<SocketPair> pairs(150);
    SocketPair closed_pair;
    SocketPair empty_pair;
    closed_pair.receiver = FileDescriptor();
    batch.add_send(closed_pair.sender, "text", closed_pair.result);
    batch.add_receive(empty_pair.receiver, empty_pair.received_text, empty_pair.result);
    for (SocketPair& pair : pairs) {
      pair.sent_text = std::to_string(pair.sender.get());
      batch.add_send(pair.sender, pair.sent_text, pair.result);
    }
    batch.submit();
    EXPECT_EQ(closed_pair.result, -EPIPE);
    EXPECT_EQ(empty_pair.result, -EAGAIN);

    for (SocketPair& pair : pairs) {
      batch.add_receive(pair.receiver, pair.received_text, pair.result);
    }
    batch.submit();
    for (const SocketPair& pair : pairs) {
      EXPECT_EQ(ByteView(pair.received_text.data(), pair.result), pair.sent_text);
    }
  }
}

}  // namespace
}  // namespace tessdb
