#include "cluster/durability/recent_entries.h"

#include "cluster/durability/entry_compression.h"

namespace tessdb {
namespace {

// It covers the delay until an epoch is protected, and the longest wait of a request.
constexpr Duration kRecentEntryLifetime = 1s;
constexpr std::size_t kMaxRecentReplyBytes = 4 * kMiB;

}  // namespace

void RecentEntries::add_entry(std::string encoded_entry, LogPosition close_position,
                              TimePoint now) {
  if (now < expiry_time_) {
    LogEntry header = Decoder(encoded_entry).read<LogEntry>();
    header.records = {};
    if (const std::deque<Entry>& entries = entries_[header.partition];
        !entries.empty() && (entries.back().header.image != header.image ||
                             entries.back().header.last_lsn + 1 != header.first_lsn)) {
      remove_partition(header.partition);
    }
    byte_count_ += encoded_entry.size();
    order_.push_back(header.partition);
    entries_[header.partition].push_back({std::move(encoded_entry), header, close_position, now});
  } else if (!order_.empty()) {
    *this = RecentEntries(max_bytes_);  // The entries would have a gap.
  }
  remove_old_entries(now);
}

void RecentEntries::remove_partition(PartitionId partition) {
  if (const auto entries = entries_.extract(partition)) {
    for (const Entry& entry : entries.mapped()) {
      byte_count_ -= entry.encoded.size();
    }
    std::erase(order_, partition);
  }
}

void RecentEntries::remove_old_entries(TimePoint now) {
  for (; !order_.empty(); order_.pop_front()) {
    std::deque<Entry>& entries = entries_[order_.front()];
    if (byte_count_ <= max_bytes_ && now < entries.front().time + kRecentEntryLifetime) {
      break;
    }
    byte_count_ -= entries.front().encoded.size();
    entries.pop_front();
  }
}

std::optional<ReadLogReply> RecentEntries::answer_read(const PlanLogRead& read,
                                                       const PartitionFileIndex& images,
                                                       TimePoint now) {
  const ReadLogRequest& request = read.request;
  if (request.kind != LogReadKind::kRecords || !read.is_replica || request.position.lsn == 0) {
    return std::nullopt;
  }
  expiry_time_ = now + kRecentEntryLifetime;
  const std::deque<Entry>& entries = entries_[request.partition];
  const auto first = std::ranges::find(entries, request.position, &Entry::close_position);
  // As in LogCursor, only the close of a durable epoch that is not lost makes records final.
  auto last = first;
  for (auto entry = first; entry != entries.end(); ++entry) {
    if (const Epoch closed = entry->header.closed_epoch;
        closed != Epoch{} && closed <= read.durable &&
        !is_epoch_lost(read.restart_epochs, closed)) {
      last = entry;
    }
  }
  if (last == first) {
    return std::nullopt;
  }
  const auto [first_lsn, last_lsn] = images.get_lsn_range();
  ReadLogReply reply{
      .request_id = request.request_id,
      .partition = request.partition,
      .range = {first_lsn, last_lsn, images.get_closed_epoch()},
      .complete_epoch = last->header.closed_epoch == read.durable ? read.durable : Epoch{},
      .subscriptions = read.subscriptions,
      .last_lsn = last->close_position.lsn};
  if (!add_records_after_close(*first, reply)) {
    return std::nullopt;
  }
  std::size_t byte_count = 0;
  for (auto next = first + 1; next <= last; ++next) {
    const Entry& entry = *next;
    const auto stored = Decoder(entry.encoded).read<LogEntry>();
    reply.entries.push_back({stored.first_lsn, stored.uncompressed_bytes, stored.records.bytes});
    byte_count +=
        std::max<std::size_t>(entry.encoded.size(), stored.uncompressed_bytes & ~kRecordDeltaFlag);
    if (byte_count >= kMaxRecentReplyBytes && next != last) {
      // The consumer's next position must be a close record.
      if (entry.header.closed_epoch == Epoch{} ||
          is_epoch_lost(read.restart_epochs, entry.header.closed_epoch)) {
        continue;
      }
      reply.last_lsn = entry.close_position.lsn;
      reply.complete_epoch = {};
      break;
    }
  }
  return byte_count <= 2 * kMaxRecentReplyBytes ? std::optional(std::move(reply)) : std::nullopt;
}

bool RecentEntries::add_records_after_close(const Entry& entry, ReadLogReply& reply) {
  if (entry.close_position.lsn == entry.header.last_lsn) {
    return true;
  }
  const Result<ByteView> records =
      decompress_records(Decoder(entry.encoded).read<LogEntry>(), records_);
  ByteView remainder = records.is_ok() ? *records : ByteView();
  for (Lsn lsn = entry.header.first_lsn; lsn <= entry.close_position.lsn; ++lsn) {
    consume_log_record(remainder);
  }
  reply.entries.push_back({entry.close_position.lsn + 1, 0, remainder});
  return !remainder.empty();
}

}  // namespace tessdb
