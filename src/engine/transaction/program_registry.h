#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <random>
#include <vector>

#include "engine/program/compiled_program.h"
#include "engine/transaction/request_class.h"
#include "engine/transaction/required_grants.h"
#include "engine/transaction/traffic_class.h"
#include "protocol/actor.h"
#include "protocol/client_messages.h"

namespace tessdb {

// An atomic count would wait for the stores of the preceding log append, which miss the cache.
struct InternedProgram
    : boost::intrusive_ref_counter<InternedProgram, boost::thread_unsafe_counter> {
  std::string encoded;
  std::uint64_t key = 0;  // Random and not 0, so it identifies the program among all workers.
  std::shared_ptr<const CompiledProgram> compiled;  // Null until the first use.
  std::uint64_t invalidation_count = 0;             // The cache's, when `compiled` was set.
  std::uint32_t registration_count = 0;
  HiddenWrites hidden_writes = HiddenWrites::kNone;
  RequiredGrants required_grants;  // GrantChecker computes them at their first use.
  TransferSizeMeter transfer_size;
  RequestClassPredictor class_predictor;
};

using ProgramPointer = boost::intrusive_ptr<InternedProgram>;

// The programs of one worker. Equal programs are compiled once, whichever connection sends them.
// A returned InternedProgram is valid until release_programs; a ProgramPointer extends that.
class ProgramRegistry {
 public:
  explicit ProgramRegistry(std::uint64_t random_seed) : random_(random_seed) {}

  InternedProgram& intern_program(ByteView encoded);

  // Ignores a registration whose ID or size is out of range, or that exceeds the limit for all
  // connections.
  void register_program(Endpoint client, const RegisterProgram& registration);
  // Returns the request's inline or registered program, or nullptr if its ID is not registered.
  InternedProgram* find_program(Endpoint client, const ExecuteRequest& request);
  void remove_client(Endpoint client);

  // Makes program.compiled valid for `catalog`.
  Status compile(InternedProgram& program, const Catalog& catalog) {
    const bool is_current = program.compiled && program.invalidation_count == invalidation_count_ &&
                            program.compiled->get_schema_version() == catalog.get_version();
    return is_current ? Status() : recompile(program, catalog);
  }
  // A revoked or lost catalog change lets another catalog reuse its schema version.
  void invalidate_compilations() { ++invalidation_count_; }

  // It also frees outdated and excess compiled programs, unless a caller shares their ownership.
  void release_programs() {
    retired_programs_.clear();
    if (has_excess_compilations_) [[unlikely]] {
      release_compilations();
    }
  }

 private:
  using ProgramList = std::vector<ProgramPointer>;

  Status recompile(InternedProgram& program, const Catalog& catalog);
  void remove_registration(ProgramPointer& program);
  void release_compilations();

  // The keys point into the values.
  boost::unordered_flat_map<ByteView, ProgramPointer, std::hash<ByteView>> programs_;
  boost::unordered_flat_map<Endpoint, ProgramList> registrations_;  // Indexed by ProgramId.
  ProgramList retired_programs_;
  std::mt19937_64 random_;
  std::size_t cached_size_ = 0;
  std::size_t registered_size_ = 0;        // Of the distinct encodings.
  std::size_t compiled_bytes_ = 0;         // At least those of the registrable programs.
  std::uint64_t catalog_fingerprint_ = 0;  // Of the last compilation.
  bool has_excess_compilations_ = false;
  std::uint64_t invalidation_count_ = 0;
};

}  // namespace tessdb
