#pragma once

#include <memory>
#include <vector>

#include "common/buffer.h"

namespace tessdb {

// Consecutive records that stay in the buffers of a partition's log.
class SharedRecords {
 public:
  // Precondition: `records` lies in `storage`.
  void append_records(const std::shared_ptr<Buffer>& storage, ByteView records) {
    if (runs_.empty() || runs_.back().storage != storage || runs_.back().end != records.data()) {
      runs_.push_back({storage, records.data()});
    }
    runs_.back().end = records.data() + records.size();
    size_ += records.size();
  }

  // Calls `visit` with each contiguous run of whole records, in order.
  template <typename Visitor>
  void visit_runs(Visitor&& visit) const {
    for (const Run& run : runs_) {
      visit(ByteView(run.start, run.end));
    }
  }

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  void clear() {
    runs_.clear();
    size_ = 0;
  }

 private:
  struct Run {
    std::shared_ptr<const Buffer> storage;
    const char* start = nullptr;
    const char* end = nullptr;
  };

  std::vector<Run> runs_;
  std::size_t size_ = 0;
};

}  // namespace tessdb
