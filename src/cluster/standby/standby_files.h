#pragma once

// The files `standby` and `standby_vote`. docs/design/file_formats.md describes them.

#include "common/file_system.h"
#include "protocol/actor.h"
#include "protocol/site_messages.h"

namespace tessdb {

// The files that the next process removes before it acts as a standby process.
enum class PendingReset : std::uint8_t { kNone, kMembership, kAllData };

struct StandbyFiles {
  std::optional<StandbyDescription> description;
  std::optional<StandbyVote> vote;  // Of the same pairing.
};

// Completes a pending reset and reads the files. A damaged one counts as absent. Call it before
// any actor of the process uses the directory.
Result<StandbyFiles> prepare_standby_files(FileSystem& files);

// Control to kVoterStoreActor. The description is synced before the vote.
struct SaveStandbyFiles {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 204);
  StandbyFiles contents;  // An absent part stays as it is.
  PendingReset reset = PendingReset::kNone;
};

struct StandbyFilesSaved {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 205);
  Status status;
};

// Answers SaveStandbyFiles.
class StandbyFileStore final : public Actor {
 public:
  StandbyFileStore(const ActorContext& context, FileSystem& files)
      : transport_(context.transport), files_(files) {}

  void handle_message(const Message& message, TimePoint now) override;
  TimePoint poll(TimePoint /*now*/) override { return kNever; }

 private:
  Transport& transport_;
  FileSystem& files_;
};

}  // namespace tessdb
