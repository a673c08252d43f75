#include "channel/test_worker.h"
#include "common/errors.h"

// The input is a sequence of segments from two clients, with iterations, pauses and replies between
// them. No client is heard after its disconnection.
extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  using namespace tessdb;
  struct Step {
    std::uint8_t flags = 0;
    std::uint8_t kind = 0;
    std::uint8_t channel_id = 0;
    std::uint8_t offset = 0;
    std::uint8_t credit = 0;
    ByteView bytes;
  };
  ChannelTestWorker worker({.total_client_buffer_bytes = 200});
  Decoder decoder({data, size});
  for (Step step = decoder.read<Step>(); decoder.is_ok(); step = decoder.read<Step>()) {
    const auto has_flag = [&](int bit) { return (step.flags >> bit & 1) != 0; };
    const std::size_t failure_count = worker.failures.size();
    const std::size_t request_count = worker.requests.size();
    worker.receive_segment(has_flag(0) ? 1 : 2,
                           {{SegmentKind{step.kind}, !has_flag(1), kControlActor, kFirstWorkerActor,
                             step.channel_id, step.offset, step.credit},
                            {step.bytes}});
    worker.channels.set_client_input_paused(has_flag(2));
    if (has_flag(3) && request_count > 0) {
      worker.channels.get_send_buffer(worker.requests.back().sender, Urgency::kPaced)
          .append(step.bytes);
    }
    if (has_flag(4)) {
      worker.run_iteration();
    }
    for (std::size_t index = request_count; index < worker.requests.size(); ++index) {
      for (std::size_t failure = 0; failure < failure_count; ++failure) {
        TESSDB_CHECK(worker.failures[failure].first != worker.requests[index].sender);
      }
    }
  }
  return 0;
}
