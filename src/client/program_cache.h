#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <memory>

#include "client/catalog_cache.h"
#include "engine/program/compiled_program.h"
#include "engine/program/computed_defaults.h"

namespace tessdb {

// What one client knows about one program.
struct CachedProgram {
  // Makes `compiled` match the current catalog. It stays null for a program without operations.
  Status compile(const CatalogCache& catalog) {
    return catalog_revision == catalog.get_revision() ? Status() : recompile(catalog);
  }
  Status recompile(const CatalogCache& catalog);

  PreparedTransaction source;
  std::shared_ptr<const CompiledProgram> compiled{};
  std::uint32_t catalog_revision = 0;
  // If compiled->omits_computed_defaults: the program to send, and its further parameters.
  std::optional<PreparedTransaction> completed_source{};
  std::vector<GeneratedValue> generated_values{};
  std::uint32_t registration_number = 0;  // 0 if the program is sent inline.
};

// A bounded cache of programs, keyed by their contents. A program is registered on connections from
// its second use on.
class ProgramCache {
 public:
  static constexpr std::size_t kMaxProgramCount = 1024;
  static constexpr std::size_t kMaxEncodedSize = 16 * kMiB;

  LocalPointer<CachedProgram> find_or_add(const PreparedTransaction& transaction);

  // Frees the compiled forms of earlier revisions, each of which keeps its catalog in memory.
  void release_outdated_programs(const CatalogCache& catalog);

  // Returns the ID with which a request on `link` refers to `program`, after appending a
  // RegisterProgram frame to `output` if the connection needs one.
  static ProgramId register_program(const CachedProgram& program, WorkerLink& link, Buffer& output);

 private:
  boost::unordered_flat_map<std::uint64_t, LocalPointer<CachedProgram>> program_by_hash_;
  std::deque<std::uint64_t> insertion_order_;
  std::size_t encoded_size_ = 0;
  std::uint32_t last_registration_number_ = 0;
  std::uint32_t catalog_revision_ = 0;  // At the last release_outdated_programs.
};

}  // namespace tessdb
