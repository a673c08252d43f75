#include "transfer/archive/archiver.h"

#include <sys/file.h>

#include <future>
#include <random>
#include <set>

#include "common/durable_file.h"
#include "common/errors.h"
#include "engine/program/hidden_tables.h"
#include "engine/program/staged_table_name.h"
#include "transfer/archive/clock_steps.h"
#include "transfer/archive/segment_file.h"
#include "transfer/backup.h"
#include "transfer/change_pump.h"

namespace tessdb::transfer {
namespace {

constexpr std::uint64_t kMaxSegmentBytes = kGiB;
constexpr Duration kBackupRetryDelay = 10s;

// Takes one backup on a thread of its own, so that the stream continues. It shares the stream's
// client, which knows the cluster's current nodes and site.
class RunningBackup {
 public:
  RunningBackup(Client& client, const ArchiveOptions& options, Epoch stream_epoch)
      : stream_epoch_(stream_epoch),
        result_(std::async(std::launch::async, [this, &client, &options] {
                  return create_backup(client, {}, options.directory / kRunningBackupName,
                                       options.max_backup_bytes_per_second, &is_cancelled_);
                }).share()) {}
  ~RunningBackup() { is_cancelled_ = true; }

  // Returns the result once the backup has ended and `point`, the stream's, has reached its epoch.
  std::optional<Result<ArchivedBackup>> poll_result(const ArchivePoint& point) {
    points_.push_back(point);
    if (result_.wait_for(0s) != std::future_status::ready) {
      return std::nullopt;
    }
    const Result<BackupManifest>& manifest = result_.get();
    if (!manifest.is_ok()) {
      return manifest.get_status();
    }
    const auto reached =
        std::ranges::lower_bound(points_, manifest->epoch, {}, &ArchivePoint::epoch);
    if (reached == points_.end()) {
      return std::nullopt;
    }
    ArchivedBackup backup{{manifest->epoch, reached->microseconds}, stream_epoch_};
    for (const TableSchema& table : manifest->tables) {
      if (is_staged_table_name(table.name)) {
        backup.staged_tables.push_back(table.name);
      }
    }
    return backup;
  }

 private:
  Epoch stream_epoch_;
  std::vector<ArchivePoint> points_;
  std::atomic<bool> is_cancelled_ = false;
  std::shared_future<Result<BackupManifest>> result_;  // Its destructor waits for the thread.
};

class Archiver {
 public:
  Archiver(Client& client, const ArchiveOptions& options) : client_(client), options_(options) {}

  Result<ArchiveIndex> run_until_finished() {
    TESSDB_RETURN_IF_ERROR(open_directory());
    TESSDB_RETURN_IF_ERROR(
        retry_during_outage(options_.follows, [this] { return open_subscription(); }));
    while (!pump_->is_finished() || (!pump_->is_interrupted() && (backup_ || !last_batch_))) {
      Result<std::optional<ChangeBatch>> batch = pump_->read_batch();
      if (!batch.is_ok()) {
        TESSDB_RETURN_IF_ERROR(save_progress());
        return explain_stream_error(batch.get_status());
      }
      TESSDB_RETURN_IF_ERROR(*batch ? archive_batch(**batch) : save_progress());
    }
    TESSDB_RETURN_IF_ERROR(save_progress());
    TESSDB_RETURN_IF_ERROR(pump_->check_completion(backup_ || !last_batch_));
    return index_;
  }

 private:
  Status open_directory() {
    const std::filesystem::path& directory = options_.directory;
    TESSDB_RETURN_IF_ERROR(create_durable_directory(
        (std::filesystem::absolute(directory) / "").lexically_normal().parent_path(), 0700));
    lock_ = tessdb::open_directory(directory);
    if (!lock_.is_open() || flock(lock_.get(), LOCK_EX | LOCK_NB) != 0) {
      return errno == EWOULDBLOCK
                 ? make_error(ErrorCode::kAlreadyExists, "another process writes the archive {}",
                              directory.string())
                 : make_system_error("lock", directory.string());
    }
    Result<ArchiveIndex> index = read_archive_index(directory);
    if (index.get_code() != ErrorCode::kNotFound) {
      TESSDB_RETURN_IF_ERROR(index.get_status());
      index_ = *std::move(index);
      return remove_unlisted_files();
    }
    if (std::ranges::any_of(list_file_names(), is_archive_data_file)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "{} has files of an archive, but no index; use another directory",
                        directory.string());
    }
    index_.subscription = fmt::format("archive-{:08x}", std::random_device()());
    return write_archive_index(directory, index_);
  }

  [[nodiscard]] std::vector<std::string> list_file_names() const {
    std::vector<std::string> names;
    for (const auto& entry : std::filesystem::directory_iterator(options_.directory)) {
      names.push_back(entry.path().filename());
    }
    return names;
  }

  // Precondition: no backup is running, and the stored index has the open segment.
  Status remove_unlisted_files() {
    std::set<std::string> names(index_.unlisted_files.begin(), index_.unlisted_files.end());
    for (const ArchivedSegment& segment : index_.segments) {
      names.erase(segment.get_file_name());
    }
    for (const ArchivedBackup& backup : index_.backups) {
      names.erase(backup.get_file_name());
    }
    for (const std::string& name : list_file_names()) {
      if (const std::string path = options_.directory / name;
          (names.contains(name) || is_temporary_archive_file(name)) && unlink(path.c_str()) != 0) {
        return make_system_error("remove", path);
      }
    }
    return std::exchange(index_.unlisted_files, {}).empty()
               ? Status()
               : write_archive_index(options_.directory, index_);
  }

  [[nodiscard]] Status explain_stream_error(const Status& error) const {
    return error.get_code() != ErrorCode::kExpired
               ? error
               : make_error(
                     ErrorCode::kExpired,
                     "{}; the archive keeps what it has, and after `tessdb subscription drop "
                     "{}` it continues with a gap and a new backup",
                     error.get_message(), index_.subscription);
  }

  Status open_subscription() {
    pump_.emplace(client_, index_.subscription);
    if (!index_.segments.empty()) {
      const ArchivePoint end = index_.segments.back().end;
      if (const Result<EpochStatus> status = client_.get_epoch_status(end.epoch);
          !status.is_ok() || *status != EpochStatus::kDurable) {
        return status.is_ok() || status.get_code() == ErrorCode::kInvalidArgument
                   ? make_error(ErrorCode::kFailedPrecondition,
                                "the archive ends at {}, which is not in the history of this "
                                "cluster; use another directory",
                                format_point(end))
                   : status.get_status();
      }
    }
    if (index_.is_following) {
      position_ = index_.segments.back().end.epoch;
      const Status status = pump_->open(position_, options_.follows);
      if (status.is_ok() && pump_->get_position() != position_) {
        return explain_stream_error(
            {ErrorCode::kExpired, "another consumer has passed the archive"});
      }
      if (status.get_code() != ErrorCode::kNotFound) {
        return explain_stream_error(status);
      }
      fmt::print(stderr, "{}, so the changes after {} are missing until the next backup\n",
                 status.get_message(), format_point(index_.segments.back().end));
      index_.is_following = false;
      TESSDB_RETURN_IF_ERROR(write_archive_index(options_.directory, index_));
    }
    if (const Result<Epoch> created = client_.create_subscription(index_.subscription);
        created.get_code() != ErrorCode::kAlreadyExists) {
      TESSDB_RETURN_IF_ERROR(created.get_status());
    }
    TESSDB_RETURN_IF_ERROR(explain_stream_error(pump_->open({}, options_.follows)));
    position_ = pump_->get_position();
    return {};
  }

  Status archive_batch(const ChangeBatch& batch) {
    const BatchContents& contents = batch.get_contents();
    const std::optional<ArchivePoint> previous_end =
        index_.segments.empty() ? std::nullopt : std::optional(index_.segments.back().end);
    if (!writer_) {
      index_.unlisted_files.push_back(ArchivedSegment{position_}.get_file_name());
      TESSDB_RETURN_IF_ERROR(write_archive_index(options_.directory, index_));
      TESSDB_ASSIGN_OR_RETURN(
          writer, SegmentFileWriter::create(
                      options_.directory, position_,
                      contents.steps.empty() ? contents.catalog : contents.steps.front().catalog));
      writer_ = std::move(writer);
      index_.unlisted_files.pop_back();
      index_.segments.emplace_back();
      index_.is_following = true;
    }
    TESSDB_RETURN_IF_ERROR(writer_->append_batch(contents));
    index_.segments.back() = writer_->get_segment();
    if (const ArchivePoint& end = index_.segments.back().end;
        previous_end && is_clock_step(*previous_end, end)) {
      index_.clock_steps.push_back({*previous_end, end});
    }
    position_ = contents.epoch;
    last_batch_ = batch;
    has_unsaved_batch_ = true;
    TESSDB_ASSIGN_OR_RETURN(ends_segment, backup_ ? finish_backup() : start_due_backup(contents));
    ends_segment |= writer_->get_segment().byte_count >= kMaxSegmentBytes;
    if (ends_segment || (pump_->is_acknowledgement_due() && !pump_->is_finished())) {
      TESSDB_RETURN_IF_ERROR(save_progress());
    }
    if (ends_segment) {
      writer_.reset();
    }
    return {};
  }

  // Returns true if it has started one. The retention can then remove the earlier segments.
  Result<bool> start_due_backup(const BatchContents& batch) {
    const bool has_backup =
        !index_.backups.empty() && index_.backups.back().point.epoch >= find_range_start();
    // The stream's time would start one backup after another while it catches up.
    const Timestamp now = client_.get_cluster_time();
    if (std::chrono::steady_clock::now() < retry_time_ ||
        (has_backup && (has_finished_backup_ || is_last_backup_recent(now)))) {
      return false;
    }
    const ArchivePoint point = index_.segments.back().end;
    if (std::ranges::all_of(batch.catalog.get_tables(),
                            [](const auto& entry) { return is_hidden_table(entry.first); })) {
      if (has_backup && is_last_backup_recent(point.get_time())) {
        return false;
      }
      add_backup({point, point.epoch, false});
    } else {
      backup_.emplace(client_, options_, batch.resume_point->unstaged_epoch);
    }
    return true;
  }

  // The time of the backup is later than `now` if the clock has stepped back.
  [[nodiscard]] bool is_last_backup_recent(Timestamp now) const {
    const auto age = now - index_.backups.back().point.get_time();
    return age < options_.backup_interval &&
           -age < std::max<Duration>(options_.backup_interval, kMaxOrdinaryEpochLength);
  }

  // Returns the epoch after which the segments have no gap.
  [[nodiscard]] Epoch find_range_start() const {
    auto segment = index_.segments.end() - 1;
    while (segment != index_.segments.begin() &&
           std::prev(segment)->end.epoch == segment->start_epoch) {
      --segment;
    }
    return segment->start_epoch;
  }

  void add_backup(const ArchivedBackup& backup) {
    index_.backups.push_back(backup);
    has_finished_backup_ = !options_.follows;
    fmt::print(stderr, "archived a backup of {}\n", format_point(backup.point));
  }

  // Returns false, because the segment continues.
  Result<bool> finish_backup() {
    const auto result = backup_->poll_result(index_.segments.back().end);
    if (!result) {
      return false;
    }
    if (result->is_ok()) {
      index_.unlisted_files.push_back((*result)->get_file_name());
      TESSDB_RETURN_IF_ERROR(save_progress());
      has_unsaved_batch_ = true;
      index_.unlisted_files.pop_back();
    }
    backup_.reset();
    // A promotion or a declaration may have lost the epoch after it was durable.
    Status status =
        result->is_ok() ? client_.wait_until_durable((*result)->point.epoch) : result->get_status();
    if (status.is_ok()) {
      const std::filesystem::path path = options_.directory / (*result)->get_file_name();
      std::filesystem::rename(options_.directory / kRunningBackupName, path);
      TESSDB_RETURN_IF_ERROR(sync_parent_directory(path));
      add_backup(**result);
      status = save_progress();
    } else if (options_.follows) {
      fmt::print(stderr, "the backup has failed, and is repeated in {} s: {}\n",
                 kBackupRetryDelay / 1s, status.get_message());
      retry_time_ = std::chrono::steady_clock::now() + kBackupRetryDelay;
      status = {};
    }
    return status.is_ok() ? Result<bool>(false) : status;
  }

  // The cluster releases its log only once the files have it.
  Status save_progress() {
    if (!std::exchange(has_unsaved_batch_, false)) {
      return {};
    }
    TESSDB_RETURN_IF_ERROR(writer_->sync_file());
    const bool has_expired_files =
        !backup_ && index_.remove_expired_files(subtract_age(
                        index_.clock_steps, last_batch_->get_time(), options_.retention));
    TESSDB_RETURN_IF_ERROR(write_archive_index(options_.directory, index_));
    TESSDB_RETURN_IF_ERROR(has_expired_files ? remove_unlisted_files() : Status());
    return pump_->acknowledge_batch(*last_batch_);
  }

  Client& client_;
  const ArchiveOptions& options_;
  FileDescriptor lock_;
  ArchiveIndex index_;
  std::optional<ChangePump> pump_;
  Epoch position_;
  std::optional<SegmentFileWriter> writer_;  // Of the last segment of `index_`.
  std::optional<ChangeBatch> last_batch_;
  bool has_unsaved_batch_ = false;
  std::optional<RunningBackup> backup_;
  bool has_finished_backup_ =
      false;  // Only without ArchiveOptions::follows, which takes one at most.
  TimePoint retry_time_ = TimePoint::min();
};

}  // namespace

Result<ArchiveIndex> run_archiver(Client& client, const ArchiveOptions& options) {
  return Archiver(client, options).run_until_finished();
}

}  // namespace tessdb::transfer
