#pragma once

// The payload of a SchemaChangeRequest: a CatalogChange, and from protocol version 6 on its
// ChangeOptions, unless they are empty.

#include <optional>
#include <vector>

#include "common/time.h"
#include "engine/program/catalog_change.h"

namespace tessdb {

// A worker that refuses a request for its older schema version delays the next change by that
// request's age, until at most this long after the last change.
inline constexpr Duration kMaxSchemaChangeDelay = 1s;

struct ChangeOptions {
  static constexpr bool kIsExtensible = true;

  [[nodiscard]] bool is_empty() const {
    return !checked_version && required_epochs.empty() && object_changes.empty() && !check_change &&
           age_milliseconds == 0;
  }

  // The change fails with kSchemaChanged unless Catalog::has_definitions_of this version.
  std::optional<SchemaVersion> checked_version{};
  // Those of the work that the change confirms, such as a load. It fails with kAborted if a cluster
  // recovery or a promotion may have discarded a commit of one of them.
  std::vector<Epoch> required_epochs{};
  // These two commit together with the change.
  std::vector<SqlObjectChange> object_changes{};
  std::optional<ChangeCheck> check_change{};
  std::uint32_t age_milliseconds = 0;  // As in RequestFlags.
};

struct ChangeRequest {
  CatalogChange change;
  ChangeOptions options{};
};

// Returns an epoch that counts as discarded once the generation of `epoch` has ended.
inline Epoch make_generation_end(Epoch epoch) { return {epoch.generation, UINT64_MAX}; }

inline std::optional<ChangeRequest> decode_change_request(ByteView payload) {
  Decoder decoder(payload);
  ChangeRequest request{decoder.read<CatalogChange>()};
  if (!decoder.get_remainder().empty()) {
    decoder.read_into(request.options);
  }
  return decoder.is_complete() ? std::optional(std::move(request)) : std::nullopt;
}

}  // namespace tessdb
