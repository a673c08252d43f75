#include "engine/transaction/message_prefetch_batch.h"

namespace tessdb {

template <typename M>
bool MessagePrefetchBatch::add_entry(PartitionServer& server, const Message& message) {
  if (message.type != M::kType) {
    return false;
  }
  if (entries_.size() == kCapacity) {
    handle_messages();
  }
  Decoder decoder(message.payload);
  decoder.read_into(std::get<M>(entries_.emplace_back(server, std::in_place_type<M>).message));
  if (!decoder.is_complete()) [[unlikely]] {
    entries_.pop_back();
    message.is_malformed = true;
  }
  return decoder.is_complete();
}

bool MessagePrefetchBatch::add_message(PartitionServer& server, const Message& message) {
  return add_entry<Handoff>(server, message) || add_entry<Resolution>(server, message) ||
         add_entry<Vote>(server, message) || add_entry<ParticipantRequest>(server, message);
}

void MessagePrefetchBatch::handle_messages() {
  if (entries_.empty()) {
    return;
  }
  for (const Entry& entry : entries_) {
    std::visit([&](const auto& message) { entry.server->prefetch_for(message, prefetcher_); },
               entry.message);
  }
  prefetcher_.prefetch_all();
  const auto find_commit = [](const Entry& entry) {
    const auto* resolution = std::get_if<Resolution>(&entry.message);
    return resolution != nullptr && resolution->decision ? resolution : nullptr;
  };
  for (const Entry& entry : entries_) {
    if (const Resolution* commit = find_commit(entry)) {
      entry.server->handle_message(*commit);
      entry.server->resume_woken_waiters();
    }
  }
  for (const Entry& entry : entries_) {
    if (find_commit(entry) == nullptr) {
      std::visit([&](const auto& message) { entry.server->handle_message(message); },
                 entry.message);
      entry.server->resume_woken_waiters();
    }
  }
  entries_.clear();
}

void MessagePrefetchBatch::remove_server(const PartitionServer& server,
                                         WorkerEnvironment& environment) {
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    if (entry->server != &server) {
      ++entry;
      continue;
    }
    if (const auto* step = std::get_if<ParticipantRequest>(&entry->message)) {
      decline_step(environment, *step);
    } else if (const auto* handoff = std::get_if<Handoff>(&entry->message)) {
      decline_handoff(environment, *handoff);
    }
    entry = entries_.erase(entry);
  }
}

}  // namespace tessdb
