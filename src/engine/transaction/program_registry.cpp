#include "engine/transaction/program_registry.h"

#include "common/errors.h"

namespace tessdb {
namespace {

constexpr std::size_t kMaxCachedProgramCount = 1024;
// Sizes of encodings. A compiled program is several times larger.
constexpr std::size_t kMaxCachedTotalSize = 8 * kMiB;
constexpr std::size_t kMaxCachedProgramSize = kMaxCachedTotalSize / 2;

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
  retired_programs_.push_back(std::move(programs[id]));
  programs[id] = &intern_program(registration.program.bytes);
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
    retired_programs_.insert(retired_programs_.end(), found->second.begin(), found->second.end());
    registrations_.erase(found);
  }
}

Status ProgramRegistry::recompile(InternedProgram& program, const Catalog& catalog) const {
  TESSDB_ASSIGN_OR_RETURN(compiled, compile_program(program.encoded, catalog));
  program.compiled = std::move(compiled);
  program.invalidation_count = invalidation_count_;
  return {};
}

}  // namespace tessdb
