// Feeds log records and snapshot pieces to a PartitionState. The input is a sequence of a type byte
// and counted bytes; type 0 is a snapshot piece.

#include "engine/partition/partition_state.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tessdb;
  PartitionState state(0, kMiB);
  Decoder decoder({reinterpret_cast<const char*>(data), size});
  for (Lsn lsn = 1; !decoder.get_remainder().empty(); ++lsn) {
    const auto type = decoder.read<RecordType>();
    const auto payload = decoder.read<ByteView>();
    const Status status = type == RecordType{}
                              ? state.install_piece(payload)
                              : state.replay_record({type, {{1}, lsn}, payload}, {Epoch{1, 1}});
    if (!status.is_ok()) {
      return 0;
    }
    state.run_background_task(kKiB);
  }
  const auto cursor = state.start_snapshot();
  for (Buffer piece; cursor->read_piece(piece, kKiB);) {
    piece.clear();
  }
  return 0;
}
