#include "io/socket.h"

#include <gtest/gtest.h>
#include <linux/tcp.h>
#include <poll.h>

#include <thread>

namespace tessdb {
namespace {

void wait_until_readable(const FileDescriptor& socket) {
  pollfd descriptor{socket.get(), POLLIN, 0};
  ASSERT_EQ(poll(&descriptor, 1, 60'000), 1);
}

// The pause keeps the rate too low for the kernel to grow the receive buffer.
void transfer_message(const FileDescriptor& sender, const FileDescriptor& receiver, ssize_t size) {
  std::string message(size, 'x');
  ASSERT_EQ(write(sender.get(), message.data(), size), size);
  wait_until_readable(receiver);
  ASSERT_EQ(read(receiver.get(), message.data(), size), size);
  std::this_thread::sleep_for(10ms);
}

int get_tcp_option(const FileDescriptor& socket, int name) {
  int value = 0;
  socklen_t size = sizeof(value);
  EXPECT_EQ(getsockopt(socket.get(), IPPROTO_TCP, name, &value, &size), 0);
  return value;
}

TEST(SocketTest, ReceiveWindowExceedsTheSegmentSizeAfterSmallMessages) {
  const auto listener = open_listener(*parse_numeric_address("127.0.0.1"));
  const auto sender = start_connect(get_local_address(*listener));
  configure_connection(*sender, {});
  wait_until_readable(*listener);
  SocketAddress address;
  const auto receiver = accept_connection(*listener, address);
  configure_connection(*receiver, {});

  // Large messages raise the segment size. The small ones then lower the kernel's estimate of the
  // payload that fits into the receive buffer.
  for (int index = 0; index < 12; ++index) {
    transfer_message(*sender, *receiver, 12'000 + index);
  }
  for (const int size : {540, 540, 540, 541}) {
    transfer_message(*sender, *receiver, size);
  }
  EXPECT_GT(get_tcp_option(*receiver, TCP_WINDOW_CLAMP), get_tcp_option(*sender, TCP_MAXSEG));
}

}  // namespace
}  // namespace tessdb
