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

  // The result may point into `scratch`.
  ByteView concatenate_records(Buffer& scratch) const {
    if (runs_.size() == 1) {
      return {runs_.front().start, runs_.front().end};
    }
    scratch.clear();
    scratch.reserve(size_);
    for (const Run& run : runs_) {
      scratch.append({run.start, run.end});
    }
    return scratch.get_view();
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
