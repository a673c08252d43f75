// How WitnessStore finds damaged and deleted files while another process may still have their
// records, and before an absent replica needs them.

#include "cluster/durability/damage_report.h"
#include "cluster/durability/witness_store.h"
#include "common/errors.h"

namespace tessdb {

TimePoint WitnessStore::scrub_files(TimePoint now) {
  if (!has_published_earlier_logs_ || locations_.empty()) {
    return kNever;
  }
  if (now >= listing_time_) {
    listing_time_ = now + context_.config.durability.disk_timeout / 2;
    discard_missing_files();
  } else if (now >= verification_time_) {
    verification_time_ = verify_next_piece(now);
  }
  return std::min(listing_time_, verification_time_);
}

void WitnessStore::discard_missing_files() {
  const Result<std::vector<std::string>> names = files_.list_files();
  if (!names.is_ok()) {
    return report_error(names.get_status());
  }
  std::set<FileNumber> missing_files;
  for (const auto& [number, use] : file_uses_) {
    if (!pending_imports_.contains(number) && !std::ranges::binary_search(*names, use.name)) {
      report_damage(context_,
                    make_error(ErrorCode::kCorruption, "{}: the file is missing", use.name));
      missing_files.insert(number);
    }
  }
  if (missing_files.empty()) {
    return;
  }
  for (const auto& [owner, number] : std::map(open_files_)) {
    if (missing_files.contains(number)) {
      close_file(owner);
    }
  }
  // The sync of the other pieces fails.
  std::vector<PieceKey> lost_keys;
  for (const auto& [key, location] : locations_) {
    if (location.is_synced && missing_files.contains(location.file)) {
      lost_keys.push_back(key);
    }
  }
  for (const PieceKey& key : lost_keys) {
    discard_lost_piece(key);
  }
}

TimePoint WitnessStore::verify_next_piece(TimePoint now) {
  // The lowest cost of a read, so that small pieces do not occupy the disk.
  constexpr std::uint64_t kMinChargedBytes = 64 * kKiB;
  const DurabilitySettings& settings = context_.config.durability;
  if (!verified_key_) {
    last_verified_file_ = last_file_number_;
  }
  const auto next =
      std::find_if(verified_key_ ? locations_.upper_bound(*verified_key_) : locations_.begin(),
                   locations_.end(), [&](const auto& entry) {
                     const Location& location = entry.second;
                     return location.is_synced && location.file <= last_verified_file_ &&
                            !pending_imports_.contains(location.file);
                   });
  if (next == locations_.end()) {
    verified_key_.reset();
    return now + settings.disk_timeout;
  }
  const auto [key, location] = *next;
  verified_key_ = key;
  const Status status =
      verify_witness_piece(files_, file_uses_.at(location.file).name, location.piece);
  if (status.get_code() == ErrorCode::kCorruption) {
    report_damage(context_, status);
    discard_lost_piece(key);
  } else if (!status.is_ok()) {
    report_error(status);
  }
  const std::uint64_t charged_bytes =
      std::max(location.piece.header.record_bytes, kMinChargedBytes);
  return now + std::chrono::duration_cast<Duration>(
                   1.0s * static_cast<double>(charged_bytes) /
                   static_cast<double>(settings.checkpoint_bytes_per_second));
}

void WitnessStore::discard_lost_piece(PieceKey key) {
  discard_piece(key);
  send_to_workers(WitnessPieceLost{key.first, key.second});
}

}  // namespace tessdb
