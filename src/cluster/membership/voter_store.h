#pragma once

#include <array>

#include "cluster/membership/voter_file.h"
#include "common/file_system.h"
#include "protocol/actor.h"

namespace tessdb {

// The actor of kVoterStoreActor. It reads and syncs the voter state for the control thread. Updates
// alternate between two files, so a torn write leaves the previous state intact.
class VoterStore final : public Actor {
 public:
  // `file_system` must outlive the store.
  VoterStore(const ActorContext& context, FileSystem& file_system,
             FormatUpgrader upgrader = refuse_format_upgrade);

  void handle_message(const Message& message, TimePoint now) override;
  // Saves the state again if its file was deleted or damaged.
  TimePoint poll(TimePoint now) override;

 private:
  // Returns an empty state if no file is intact, and kFailedPrecondition if the files belong to
  // another node, topology or version.
  Result<VoterState> load_state();
  Result<VoterRecord> read_record(const std::string& file_name);
  [[nodiscard]] Status check_identity(const VoterRecord& record) const;
  Status save_state(VoterState state);
  void remove_mirrors_if_changed();

  ActorContext context_;
  FileSystem& file_system_;
  FormatUpgrader upgrader_;
  std::uint64_t sequence_ = 0;
  std::optional<VoterState> saved_state_;
  // The earlier processes whose mirrors the last removal has kept.
  std::optional<std::vector<Incarnation>> mirror_writers_;
  TimePoint next_check_time_ = TimePoint::min();
  std::array<std::unique_ptr<File>, 2> files_;  // Set once the directory entry is durable.
};

}  // namespace tessdb
