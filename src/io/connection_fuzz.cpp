#include <sys/socket.h>

#include "io/connection.h"

// The first byte selects the read size. However the stream is split, the connection returns whole
// frames that are a prefix of it.
extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  using namespace tessdb;
  constexpr std::size_t kMaxPayloadSize = 100 * kKiB;
  if (size < 2) {
    return 0;
  }
  static Poller poller = *Poller::create();
  std::array<int, 2> sockets{};
  TESSDB_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()) == 0);
  Connection connection(FileDescriptor(sockets.at(0)), poller, 0);
  ByteView expected(data + 1, write(FileDescriptor(sockets[1]).get(), data + 1, size - 1));

  InputArena arena;
  SocketBatch batch(/*may_use_io_uring=*/false);
  const std::size_t quota = static_cast<std::uint8_t>(data[0]) + 1;
  Result<ByteView> frames = ByteView();
  for (; frames.is_ok(); frames = connection.finish_read(arena, kMaxPayloadSize)) {
    TESSDB_CHECK(expected.starts_with(*frames));
    expected.remove_prefix(frames->size());
    while (const std::optional<Frame> frame = consume_frame(*frames)) {
      TESSDB_CHECK(frame->payload.size() <= kMaxPayloadSize);
    }
    TESSDB_CHECK(frames->empty());
    arena.clear();
    connection.start_read(batch, arena, quota);
    batch.submit();
  }
  TESSDB_CHECK(frames.get_code() == ErrorCode::kLimitExceeded || !consume_frame(expected));
  return 0;
}
