#pragma once

#include <map>
#include <set>

#include "cluster/durability/witness_file.h"
#include "protocol/actor.h"

namespace tessdb {

// The actor of kWitnessStoreLane. It stores the pieces of witness logs, enforces the size limit of
// each group's log, and gives the workers the pieces of earlier processes.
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

  struct Location {
    FileNumber file = 0;
    LocatedWitnessPiece piece;
  };
  struct FileUse {
    std::string name;
    std::optional<WitnessFileWriter> writer;  // Present while it is open or has unsynced pieces.
    std::size_t piece_count = 0;
    std::uint64_t byte_count = 0;
  };
  struct GroupLog {
    std::set<PieceAge> pieces;  // Oldest first, without the tails.
    std::uint64_t record_bytes = 0;
  };
  struct UnsyncedWrite {
    Endpoint worker;
    PieceKey key;
  };

  [[nodiscard]] std::string make_file_name(FileNumber number) const;
  // Moves the TailMirrors of crashed processes into witness files.
  void import_tail_mirrors();
  Status import_tail_mirror(const std::string& mirror_name, const std::string& file_name);
  Status read_next_earlier_file();
  Status publish_earlier_logs();
  Status remove_unused_files();
  Status write_piece(const WriteWitnessPiece& request, Endpoint worker, TimePoint now);
  void sync_files();
  void evict_oldest_pieces();
  void read_piece(const ReadWitnessPiece& request, Endpoint worker);
  void add_piece(WitnessPieceId id, const Location& location);
  void discard_piece(PieceKey key);
  void close_file(PartitionId partition);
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
  std::map<PartitionId, FileNumber> open_files_;  // Each partition fills its own files.
  std::map<FileNumber, std::vector<UnsyncedWrite>> unsynced_writes_;
  TimePoint sync_time_ = kNever;
  std::map<GroupId, GroupLog> group_logs_;
  std::uint64_t max_group_bytes_ = 0;
  FileNumber last_file_number_ = 0;
  std::int64_t last_sequence_ = 0;

  std::optional<std::vector<std::string>> unread_names_;  // Absent until the directory is listed.
  WitnessPieceId last_earlier_piece_ = kMaxWorkerPieceId;
  bool has_imported_mirrors_ = false;
  bool has_published_earlier_logs_ = false;
  std::vector<std::string> unused_names_;
  TimePoint retry_time_ = TimePoint::min();
  bool has_failed_ = false;
  std::uint64_t file_bytes_ = 0;
  Metric& file_bytes_gauge_;
};

}  // namespace tessdb
