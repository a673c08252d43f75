#pragma once

// The voter state of a process, as it was at its last vote, in the memory of its host. It
// has the promises and provisional views that the disk may lack. See mirror_files.h.

#include "cluster/membership/voter_file.h"

namespace tessdb {

// Call it after each change of `state`, before any frame leaves. After an error there is no mirror
// until the next call.
void write_vote_mirror(const ActorContext& context, const VoterState& state);

// If the last process of `saved` has crashed and its mirrors are intact, returns the state that it
// would have saved at an orderly exit. Otherwise returns `saved`.
VoterState recover_mirrored_state(const ActorContext& context, VoterState saved);

// Call it once `saved` is on disk. It removes the mirrors that no later process can use.
void remove_obsolete_mirrors(const ActorContext& context, const VoterState& saved);

}  // namespace tessdb
