#pragma once

#include <boost/container/static_vector.hpp>
#include <memory>
#include <vector>

#include "client/dispatcher.h"
#include "client/hint_cache.h"
#include "engine/program/bound_program.h"

namespace tessdb {

// Loads the cache entries of several calls together, so that their TLB misses overlap.
class HintPrefetcher {
 public:
  explicit HintPrefetcher(const HintCache& cache) : cache_(cache) {}

  // Precondition: `program` has its parameters and an operation by unique key.
  void add_first_key(BoundProgram& program);
  void prefetch_all();

 private:
  const HintCache& cache_;
  boost::container::static_vector<std::uint64_t, 32> key_hashes_;
};

// Obtains the hints of one transaction's operations by unique key, from the cache or from the index
// partitions. It allocates nothing when it is reused.
class HintResolver {
 public:
  class Listener {
   public:
    // Called when the last lookup has ended, with the first error of any.
    virtual void handle_hints(const Status& status) = 0;

   protected:
    ~Listener() = default;
  };

  HintResolver(Dispatcher& dispatcher, HintCache& cache);
  ~HintResolver();

  // Collects the unique keys of `program`, whose parameters are set.
  void set_keys(BoundProgram& program);
  // Returns true if the cache has a hint for every key.
  bool read_cache();
  // Requests the hints that read_cache did not supply, with the deadline and admission of `target`.
  // The listener may be called from within this call.
  void request_missing_hints(const RequestTarget& target, const Topology& topology,
                             Listener& listener);
  // Returns ExecuteRequest::hints, valid until the next call.
  ByteView encode_hints();

 private:
  friend class HintResolverPool;
  class Lookup;

  [[nodiscard]] std::span<const std::unique_ptr<Lookup>> get_lookups() const {
    return {lookups_.data(), key_count_};
  }
  void finish_lookup(Status status);

  Dispatcher& dispatcher_;
  HintCache& cache_;
  Listener* listener_ = nullptr;
  std::vector<std::unique_ptr<Lookup>> lookups_;
  std::size_t key_count_ = 0;
  std::size_t unfinished_count_ = 0;
  Status status_;
  Buffer encoded_hints_;
};

// A call holds a resolver only while it waits for lookups.
class HintResolverPool {
 public:
  HintResolverPool(Dispatcher& dispatcher, HintCache& cache)
      : dispatcher_(dispatcher), cache_(cache) {}

  std::unique_ptr<HintResolver> acquire_resolver();
  void recycle(std::unique_ptr<HintResolver> resolver);

 private:
  Dispatcher& dispatcher_;
  HintCache& cache_;
  std::vector<std::unique_ptr<HintResolver>> free_resolvers_;
};

}  // namespace tessdb
