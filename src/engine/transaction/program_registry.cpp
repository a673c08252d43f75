#include "engine/transaction/program_registry.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "common/errors.h"

namespace tessdb {
namespace {

constexpr std::size_t kMaxCachedProgramCount = 1024;
// Sizes of encodings. A compiled program is several times larger.
constexpr std::size_t kMaxCachedTotalSize = 8 * kMiB;
constexpr std::size_t kMaxCachedProgramSize = kMaxCachedTotalSize / 2;
constexpr std::size_t kMaxRegisteredTotalSize = 16 * kMiB;
constexpr std::size_t kMaxCompiledBytes = 32 * kMiB;

// Returns 0 for a program that is too large for a registration, because the cache limits those.
std::size_t count_compiled_bytes(const InternedProgram& program) {
  return program.encoded.size() > kMaxRegisteredProgramSize
             ? 0
             : sizeof(CompiledProgram) +
                   program.compiled->operations.size() * sizeof(CompiledOperation) +
                   program.compiled->expressions.get_nodes().size() *
                       (sizeof(CompiledNode) + sizeof(Value)) +
                   program.encoded.size();
}

}  // namespace

InternedProgram& ProgramRegistry::intern_program(ByteView encoded) {
  const bool is_cacheable = encoded.size() <= kMaxCachedProgramSize;
  if (is_cacheable) {
    if (const auto found = programs_.find(encoded); found != programs_.end()) {
      return *found->second;
    }
  }
  ProgramPointer program(new InternedProgram());
  program->encoded = encoded;
  program->key = random_() | 1;
  program->hidden_writes = classify_hidden_writes(encoded);
  if (!is_cacheable) {
    return *retired_programs_.emplace_back(std::move(program));
  }
  if (programs_.size() == kMaxCachedProgramCount ||
      cached_size_ + encoded.size() > kMaxCachedTotalSize) {
    for (auto& entry : programs_) {
      retired_programs_.push_back(std::move(entry.second));
    }
    programs_.clear();
    cached_size_ = 0;
  }
  cached_size_ += encoded.size();
  programs_.emplace(program->encoded, program);
  return *program;
}

void ProgramRegistry::register_program(Endpoint client, const RegisterProgram& registration) {
  const ProgramId id = registration.program_id;
  if (id == kInlineProgramId || id > kMaxProgramId ||
      registration.program.bytes.size() > kMaxRegisteredProgramSize) {
    return;
  }
  ProgramList& programs = registrations_[client];
  programs.resize(std::max<std::size_t>(programs.size(), id + 1));
  remove_registration(programs[id]);
  InternedProgram& program = intern_program(registration.program.bytes);
  const std::size_t added_size = program.registration_count == 0 ? program.encoded.size() : 0;
  if (registered_size_ + added_size <= kMaxRegisteredTotalSize) {
    registered_size_ += added_size;
    ++program.registration_count;
    programs[id] = &program;
  }
}

InternedProgram* ProgramRegistry::find_program(Endpoint client, const ExecuteRequest& request) {
  if (request.program_id == kInlineProgramId) {
    return &intern_program(request.inline_program);
  }
  const auto found = registrations_.find(client);
  return found == registrations_.end() || request.program_id >= found->second.size()
             ? nullptr
             : found->second[request.program_id].get();
}

void ProgramRegistry::remove_client(Endpoint client) {
  if (const auto found = registrations_.find(client); found != registrations_.end()) {
    for (ProgramPointer& program : found->second) {
      remove_registration(program);
    }
    registrations_.erase(found);
  }
}

void ProgramRegistry::remove_registration(ProgramPointer& program) {
  if (program && --program->registration_count == 0) {
    registered_size_ -= program->encoded.size();
  }
  retired_programs_.push_back(std::exchange(program, nullptr));
}

Status ProgramRegistry::recompile(InternedProgram& program, const Catalog& catalog) {
  TESSDB_ASSIGN_OR_RETURN(compiled, compile_program(program.encoded, catalog));
  if (compiled->closed_table != nullptr) {
    return make_migration_error(*compiled->closed_table);
  }
  program.compiled = std::move(compiled);
  program.invalidation_count = invalidation_count_;
  compiled_bytes_ += count_compiled_bytes(program);
  has_excess_compilations_ |=
      catalog_fingerprint_ != catalog.get_fingerprint() || compiled_bytes_ > kMaxCompiledBytes;
  catalog_fingerprint_ = catalog.get_fingerprint();
  return {};
}

// Keeps at most half of the limit, so that the next call is not due soon.
void ProgramRegistry::release_compilations() {
  has_excess_compilations_ = false;
  compiled_bytes_ = 0;
  boost::unordered_flat_set<std::uint64_t> visited_keys;
  const auto visit_program = [&](const ProgramPointer& program) {
    if (!program || !program->compiled || !visited_keys.insert(program->key).second) {
      return;
    }
    if (program->compiled->catalog.get_fingerprint() == catalog_fingerprint_ &&
        compiled_bytes_ < kMaxCompiledBytes / 2) {
      compiled_bytes_ += count_compiled_bytes(*program);
    } else {
      program->compiled.reset();
    }
  };
  for (const auto& entry : programs_) {
    visit_program(entry.second);
  }
  for (const auto& entry : registrations_) {
    std::ranges::for_each(entry.second, visit_program);
  }
}

}  // namespace tessdb
