#pragma once

// The voter state of a process, as it was at its last vote, in the memory of its host. It
// has the promises and provisional views that the disk may lack. See mirror_files.h.

#include "cluster/membership/voter_file.h"
#include "cluster/replication/mirror_health.h"

namespace tessdb {

class VoteMirror {
 public:
  // `context` outlives this object.
  explicit VoteMirror(const ActorContext& context) : context_(context) {}

  // Call it after each change of `state`, before any frame leaves. After an error there is no file.
  void write_state(const VoterState& state);
  // Call it regularly after the first write_state. It writes a missing file again.
  void repair_file(const VoterState& state, TimePoint now);

 private:
  // max_mirror_bytes applies only to data nodes.
  [[nodiscard]] bool is_enabled() const {
    return context_.shared_memory != nullptr &&
           (context_.self.node == kArbitratorId || context_.config.durability.max_mirror_bytes > 0);
  }

  const ActorContext& context_;
  MirrorHealth health_{context_.metrics};
  bool has_file_ = false;
};

// If the last process of `saved` has crashed and its mirrors are intact, returns the state that it
// would have saved at an orderly exit. Otherwise returns `saved`.
VoterState recover_mirrored_state(const ActorContext& context, VoterState saved);

// Call it once `saved` is on disk. It removes the mirrors that no later process can use.
void remove_obsolete_mirrors(const ActorContext& context, const VoterState& saved);

}  // namespace tessdb
