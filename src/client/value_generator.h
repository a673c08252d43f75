#pragma once

#include <vector>

#include "client/sequence_allocator.h"
#include "engine/program/computed_defaults.h"

namespace tessdb {

// Generates the values of computed defaults.
class ValueGenerator {
 public:
  explicit ValueGenerator(ClientComponents& client) : client_(client) {}

  // The result is parallel to `sources`. All times in it are equal. `requires_current_catalog` is
  // that of SequenceAllocator. The callback may run within the call.
  // Precondition: the client has a catalog.
  void generate_values(std::vector<GeneratedValue> sources, TimePoint deadline,
                       bool requires_current_catalog, ResultCallback<std::vector<Value>> callback);

 private:
  struct Generation;

  void continue_generation(const std::shared_ptr<Generation>& generation);

  ClientComponents& client_;
};

}  // namespace tessdb
