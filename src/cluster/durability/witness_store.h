#pragma once

#include <map>
#include <set>

#include "cluster/durability/witness_file.h"
#include "cluster/durability/witness_space.h"
#include "cluster/replication/tail_mirror.h"
#include "protocol/actor.h"

namespace tessdb {

// The actor of kWitnessStoreActor. It stores the pieces of witness logs, enforces the size limits
// of each group's log and of all files, and gives the workers the pieces of earlier processes.
// witness_store_import.cpp moves their mirrors to disk, and witness_store_scrub.cpp checks the
// files.
class WitnessStore final : public Actor {
 public:
  // `files` must outlive the store.
  WitnessStore(const ActorContext& context, FileSystem& files);

  void handle_message(const Message& message, TimePoint now) override;
  TimePoint poll(TimePoint now) override;

 private:
  using FileNumber = std::uint64_t;
  using PieceKey = std::pair<PartitionId, WitnessPieceId>;
  using PieceAge = std::tuple<Term, std::int64_t, PieceKey>;

  // Each group fills its own files, which its release frees. The increments of all share a file,
  // and so one sync. On a slow disk, so do the other pieces.
  struct FileOwner {
    bool has_increments = false;
    std::optional<GroupId> group;

    friend auto operator<=>(const FileOwner&, const FileOwner&) = default;
  };
  struct Location {
    FileNumber file = 0;
    LocatedWitnessPiece piece;
    bool is_synced = true;
  };
  // A TailMirror of an earlier process, which stands in for a file until that is written. The
  // `records_offset` of a Location is then an index of `pieces`.
  struct PendingImport {
    std::string mirror_name;
    std::vector<MirroredPiece> pieces;
  };
  struct FileUse {
    std::string name;
    std::optional<WitnessFileWriter> writer;  // Present while it is open or has unsynced pieces.
    std::size_t piece_count = 0;
    std::uint64_t byte_count = 0;
  };
  struct GroupLog {
    std::set<PieceAge> pieces;  // Oldest first, without tails and increments.
    WitnessLogSize size;
  };
  struct UnsyncedWrite {
    Endpoint worker;
    PieceKey key;
  };

  [[nodiscard]] std::string make_file_name(FileNumber number) const;
  Status do_file_work();
  // Adds the pieces in the TailMirrors of crashed processes, as pending imports.
  void load_tail_mirrors();
  Status write_pending_imports();
  Result<std::vector<LocatedWitnessPiece>> write_import(const PendingImport& pending,
                                                        const std::string& file_name);
  void finish_import(FileNumber number);
  Result<std::string> read_records(const Location& location);
  // Returns the time of the next call.
  TimePoint scrub_files(TimePoint now);
  void discard_missing_files();
  // Returns the time of the next call.
  TimePoint verify_next_piece(TimePoint now);
  void discard_lost_piece(PieceKey key);
  Status read_next_earlier_file();
  Status publish_earlier_logs();
  Status remove_unused_files();
  [[nodiscard]] FileOwner choose_file_owner(const WitnessPieceHeader& header, TimePoint now) const;
  [[nodiscard]] std::uint64_t get_max_file_bytes(FileOwner owner, TimePoint now) const;
  // Reports a failure to `worker`.
  void write_piece(WitnessPieceId id, const WitnessPieceHeader& header, ByteView records,
                   Endpoint worker, TimePoint now);
  Status append_piece(WitnessPieceId id, const WitnessPieceHeader& header, ByteView records,
                      FileOwner owner);
  void schedule_sync(const WriteWitnessPiece& request, TimePoint now);
  void sync_file(FileNumber number);
  // Returns the number of groups whose logs have pieces.
  [[nodiscard]] std::int64_t count_logs() const;
  // Call it first whenever the actor runs, because `now` shows how long the last sync took.
  void record_sync_duration(TimePoint now);
  // Replaces the syncs of the groups' files that are due with one, of a copy of their pieces.
  void merge_due_files(TimePoint now);
  void measure_space(TimePoint now);
  void evict_oldest_pieces();
  void read_piece(const ReadWitnessPiece& request, Endpoint worker);
  void add_piece(WitnessPieceId id, const Location& location);
  void record_file_end(FileUse& use, const LocatedWitnessPiece& last_piece);
  void discard_piece(PieceKey key);
  void close_file(FileOwner owner);
  void release_file_if_unused(FileNumber number);
  void report_error(const Status& status);
  template <typename M>
  void send_to_workers(const M& message) {
    for (std::uint32_t index = 0; index < context_.get_worker_count(); ++index) {
      context_.transport.send(get_worker_endpoint(context_.self.node, index), message);
    }
  }

  ActorContext context_;
  FileSystem& files_;
  FileSystem* shared_memory_;  // Only on the arbitrator.
  std::map<PieceKey, Location> locations_;
  std::map<FileNumber, FileUse> file_uses_;
  std::map<FileOwner, FileNumber> open_files_;
  std::map<FileNumber, std::vector<UnsyncedWrite>> unsynced_writes_;
  std::map<PartitionId, std::size_t> round_piece_counts_;  // Since the last round started.
  TimePoint sync_time_ = kNever;                           // Of the next round.
  std::set<FileNumber> due_files_;            // The rest of the current round of syncs.
  std::optional<TimePoint> sync_start_time_;  // Absent once the duration of that sync is known.
  TimePoint slow_until_ = TimePoint::min();   // The disk counts as slow before this time.
  WitnessSpaceMeter space_{context_};
  TimePoint space_time_ = TimePoint::min();  // Of the next measurement.
  std::map<GroupId, GroupLog> group_logs_;
  std::uint64_t max_group_bytes_ = 0;
  FileNumber last_file_number_ = 0;
  std::int64_t last_sequence_ = 0;

  std::optional<std::vector<std::string>> unread_names_;  // Absent until the directory is listed.
  WitnessPieceId last_earlier_piece_ = kMaxWorkerPieceId;
  bool has_loaded_mirrors_ = false;
  std::map<FileNumber, PendingImport> pending_imports_;
  bool has_published_earlier_logs_ = false;
  std::vector<std::string> unused_names_;
  TimePoint retry_time_ = TimePoint::min();
  bool has_failed_ = false;
  std::uint64_t file_bytes_ = 0;
  Metric& file_bytes_gauge_;

  TimePoint listing_time_ = TimePoint::min();
  TimePoint verification_time_ = TimePoint::min();
  // A round verifies the pieces of the files up to `last_verified_file_`, in the order of their
  // keys.
  std::optional<PieceKey> verified_key_;
  FileNumber last_verified_file_ = 0;
};

}  // namespace tessdb
