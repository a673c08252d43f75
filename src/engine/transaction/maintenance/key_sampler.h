#pragma once

#include <map>
#include <string>

#include "common/time.h"
#include "engine/program/bound_program.h"
#include "protocol/placement_messages.h"

namespace tessdb {

// Estimates the busiest tables and keys of a worker from a sample of its requests. A request counts
// for the table and the partition key or unique key of its first operation.
class KeySampler {
 public:
  void record_request(const BoundProgram& program) {
    if (++request_count_ % kSampleInterval == 0) [[unlikely]] {
      record_sample(program);
    }
  }

  // Returns the rates since the previous call, which was `elapsed` ago.
  LoadReport take_report(Duration elapsed);

 private:
  static constexpr std::uint64_t kSampleInterval = 127;  // A prime, so periodic traffic is mixed.

  struct KeySample {
    std::string name;  // Set once the key has been sampled twice.
    std::uint32_t count = 0;
  };

  void record_sample(const BoundProgram& program);

  std::uint64_t request_count_ = 0;
  std::map<std::string, double> table_counts_;
  std::map<std::uint64_t, KeySample> keys_;  // By hash.
};

}  // namespace tessdb
