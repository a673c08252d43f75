#include "client/program_cache.h"

#include "common/errors.h"

namespace tessdb {

static_assert(ProgramCache::kMaxProgramCount <= kMaxProgramId);

Status CachedProgram::recompile(const CatalogCache& catalog) {
  if (source.get_operation_count() > 0) {
    TESSDB_ASSIGN_OR_RETURN(program, catalog.compile_program(source.get_encoding()));
    compiled = std::move(program);
    if (compiled->omits_computed_defaults) {
      auto completed = Decoder(source.get_encoding()).read<Program>();
      generated_values =
          assign_computed_defaults(completed, compiled->parameter_count, catalog.get_catalog());
      completed_source = completed;
    }
  }
  catalog_revision = catalog.get_revision();
  return {};
}

LocalPointer<CachedProgram> ProgramCache::find_or_add(const PreparedTransaction& transaction) {
  const ByteView encoding = transaction.get_encoding();
  const auto entry = program_by_hash_.find(transaction.get_hash());
  const bool has_entry = entry != program_by_hash_.end();
  if (has_entry) [[likely]] {
    CachedProgram& cached = *entry->second;
    const ByteView cached_encoding = cached.source.get_encoding();
    if (cached_encoding.data() == encoding.data() || cached_encoding == encoding) {
      if (cached.registration_number == 0 && encoding.size() <= kMaxRegisteredProgramSize &&
          transaction.get_operation_count() > 0) {
        cached.registration_number = ++last_registration_number_;
      }
      return entry->second;
    }
  }
  auto program = boost::make_local_shared<CachedProgram>(CachedProgram{transaction});
  if (has_entry) {
    return program;  // A hash collision stays uncached.
  }
  program_by_hash_.emplace(transaction.get_hash(), program);
  insertion_order_.push_back(transaction.get_hash());
  encoded_size_ += encoding.size();
  while (insertion_order_.size() > kMaxProgramCount || encoded_size_ > kMaxEncodedSize) {
    const auto oldest = program_by_hash_.find(insertion_order_.front());
    encoded_size_ -= oldest->second->source.get_encoding().size();
    program_by_hash_.erase(oldest);
    insertion_order_.pop_front();
  }
  return program;
}

void ProgramCache::release_outdated_programs(const CatalogCache& catalog) {
  if (std::exchange(catalog_revision_, catalog.get_revision()) == catalog.get_revision())
      [[likely]] {
    return;
  }
  for (const auto& [hash, program] : program_by_hash_) {
    if (program->catalog_revision != catalog_revision_) {
      program->compiled.reset();
    }
  }
}

ProgramId ProgramCache::register_program(const CachedProgram& program, WorkerLink& link,
                                         Buffer& output) {
  const std::uint32_t number = program.registration_number;
  if (number == 0) {
    return kInlineProgramId;
  }
  const ProgramId id = (number - 1) % kMaxProgramCount + 1;
  if (id >= link.registered_programs.size()) {
    link.registered_programs.resize(id + 1);
  }
  if (link.registered_programs[id] != number) [[unlikely]] {
    link.registered_programs[id] = number;
    append_frame(output, RegisterProgram{id, {program.source.get_encoding()}});
  }
  return id;
}

}  // namespace tessdb
