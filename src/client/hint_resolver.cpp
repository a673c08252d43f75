#include "client/hint_resolver.h"

#include "common/errors.h"

namespace tessdb {
namespace {

// Equal values in different unique keys use different cache entries.
std::uint64_t compute_cache_hash(TableId index, std::uint64_t key_hash) {
  constexpr std::uint64_t kGoldenRatioMultiplier = 0x9E3779B97F4A7C15;
  return key_hash ^ (index.value * kGoldenRatioMultiplier);
}

}  // namespace

void HintPrefetcher::add_first_key(BoundProgram& program) {
  if (key_hashes_.size() == key_hashes_.capacity()) {
    prefetch_all();
  }
  const Result<IndexKey> key =
      program.get_index_key(program.get_program().unique_key_operations.front());
  if (key.is_ok()) {
    key_hashes_.push_back(compute_cache_hash(key->index, key->get_hash()));
  }
}

void HintPrefetcher::prefetch_all() {
  for (const std::uint64_t key_hash : key_hashes_) {
    cache_.prefetch_hint(key_hash);
  }
  key_hashes_.clear();
}

class HintResolver::Lookup final : public Request {
 public:
  explicit Lookup(HintResolver& resolver) : resolver_(resolver) {}

  // A key with an error gets no hint. The execution reports the error if it reaches the operation.
  void set_key(const Result<IndexKey>& index_key, bool may_be_skipped) {
    has_key_ = index_key.is_ok();
    may_be_skipped_ = may_be_skipped;
    primary_key_.clear();
    if (has_key_) {
      index_ = index_key->index;
      key_.clear();
      key_.append(index_key->key);
      key_hash_ = index_key->get_hash();
    }
  }
  [[nodiscard]] bool needs_request() const { return has_key_ && primary_key_.empty(); }
  bool read_cache() {
    return !has_key_ || resolver_.cache_.find_hint(get_cache_hash(), primary_key_);
  }
  [[nodiscard]] std::uint64_t get_key_hash() const { return key_hash_; }
  [[nodiscard]] UniqueKeyHint get_hint() const {
    return primary_key_.empty() ? std::nullopt : UniqueKeyHint(primary_key_);
  }

  void append_frames(Buffer& output, const RequestHeader& header, WorkerLink& /*link*/) override {
    append_frame(output, HintRequest{header, index_, {key_.get_view()}});
  }
  void handle_reply(const Message& message) override {
    const bool is_valid = dispatch_message<HintReply>(message, [this](const HintReply& reply) {
      primary_key_ = reply.primary_key.bytes;
      resolver_.cache_.store_hint(get_cache_hash(), primary_key_);
    });
    resolver_.finish_lookup(is_valid ? Status() : make_malformed_reply_error(message));
  }
  void handle_failure(Status status) override {
    const bool is_ignored = may_be_skipped_ && status.get_code() == ErrorCode::kUnavailable;
    resolver_.finish_lookup(is_ignored ? Status() : std::move(status));
  }

 private:
  [[nodiscard]] std::uint64_t get_cache_hash() const {
    return compute_cache_hash(index_, key_hash_);
  }

  HintResolver& resolver_;
  bool has_key_ = false;
  bool may_be_skipped_ = false;  // Then the program is dependent, and needs no hint.
  TableId index_;
  Buffer key_;
  std::uint64_t key_hash_ = 0;
  std::string primary_key_;
};

HintResolver::HintResolver(Dispatcher& dispatcher, HintCache& cache)
    : dispatcher_(dispatcher), cache_(cache) {}

HintResolver::~HintResolver() = default;

void HintResolver::set_keys(BoundProgram& program) {
  key_count_ = 0;
  for (const std::uint32_t operation_index : program.get_program().unique_key_operations) {
    if (key_count_ == lookups_.size()) {
      lookups_.push_back(std::make_unique<Lookup>(*this));
    }
    lookups_[key_count_++]->set_key(
        program.get_index_key(operation_index),
        program.get_program().operations[operation_index].follows_return);
  }
}

bool HintResolver::read_cache() {
  bool has_all_hints = true;
  for (const auto& lookup : get_lookups()) {
    has_all_hints &= lookup->read_cache();
  }
  return has_all_hints;
}

void HintResolver::request_missing_hints(const RequestTarget& target, const Topology& topology,
                                         Listener& listener) {
  listener_ = &listener;
  unfinished_count_ = 1;  // Keeps a lookup that fails at once from ending the resolution early.
  Admission admission = target.admission;
  for (const auto& lookup : get_lookups()) {
    if (lookup->needs_request() && status_.is_ok()) {
      // The limits count transactions, so they apply only to the first lookup.
      lookup->target = {topology.get_partition(lookup->get_key_hash()), target.deadline,
                        std::exchange(admission, Admission::kUnlimited)};
      ++unfinished_count_;
      dispatcher_.submit(*lookup);
    }
  }
  finish_lookup({});
}

void HintResolver::finish_lookup(Status status) {
  if (status_.is_ok() && !status.is_ok()) {
    status_ = std::move(status);
  }
  if (--unfinished_count_ == 0) {
    listener_->handle_hints(std::exchange(status_, {}));
  }
}

ByteView HintResolver::encode_hints() {
  encoded_hints_.clear();
  for (const auto& lookup : get_lookups()) {
    encode(encoded_hints_, lookup->get_hint());
  }
  return encoded_hints_.get_view();
}

std::unique_ptr<HintResolver> HintResolverPool::acquire_resolver() {
  if (free_resolvers_.empty()) {
    return std::make_unique<HintResolver>(dispatcher_, cache_);
  }
  std::unique_ptr<HintResolver> resolver = std::move(free_resolvers_.back());
  free_resolvers_.pop_back();
  return resolver;
}

void HintResolverPool::recycle(std::unique_ptr<HintResolver> resolver) {
  constexpr std::size_t kMaxFreeResolverCount = 8192;
  constexpr std::size_t kMaxReusableLookupCount = 4;
  if (free_resolvers_.size() < kMaxFreeResolverCount &&
      resolver->lookups_.size() <= kMaxReusableLookupCount) {
    free_resolvers_.push_back(std::move(resolver));
  }
}

}  // namespace tessdb
