#include "security/handshake.h"
#include "security/test_credentials.h"

// No input authenticates, because every exchange has a fresh nonce.
extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  using namespace tessdb;
  static TestCredentials credentials;
  static const std::shared_ptr<Authenticator> kNode = credentials.create_authenticator(NodeId{1});
  Buffer output;
  for (const auto& handshake : {accept_handshake(*kNode, kControlActor),
                                initiate_handshake(*kNode, kControlActor, {}, 0, output)}) {
    ByteView input(data, size);
    while (const std::optional<Frame> frame = consume_frame(input)) {
      const auto peer = handshake->handle_frame(*frame, 0, output);
      if (!peer.is_ok()) {
        break;
      }
      TESSDB_CHECK(!peer->has_value());
    }
  }
  return 0;
}
