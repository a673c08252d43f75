#pragma once

#include <vector>

#include "engine/storage/executor.h"
#include "engine/transaction/coordinator/access_batch.h"
#include "engine/transaction/worker_memory.h"

namespace tessdb {

// The buffers whose contents last for one request or message. All partitions of a worker share
// them, so that they stay in the processor's cache.
struct ScratchSpace {
  // Frees what a large request has grown, except for `access_batch`.
  void release_memory() {
    for (Buffer* buffer : {&record, &read_set, &reply_body, &remote_effects, &selected_effects,
                           &remote_writes, &encoded_index_changes}) {
      buffer->clear_and_shrink(kMaxIdleScratchBytes);
    }
    release_if_large(index_changes);
    release_if_large(accesses);
  }

  Buffer record;  // The last log record that a partition encoded.
  Buffer read_set;

  // Of a home or a decider.
  BoundProgram bound_program;
  AccessBatch access_batch;
  Buffer sent_steps;
  Buffer reply_body;
  Buffer remote_effects;
  Buffer selected_effects;

  // Of a participant.
  BoundProgram step_program;
  std::vector<IndexChange> index_changes;
  std::vector<RowAccess> accesses;
  Buffer encoded_index_changes;
  Buffer remote_writes;

 private:
  template <typename T>
  static void release_if_large(std::vector<T>& elements) {
    if (elements.capacity() * sizeof(T) > kMaxIdleScratchBytes) {
      elements = std::vector<T>();
    }
  }
};

}  // namespace tessdb
