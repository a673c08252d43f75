#include "cluster/replication/mirror_health.h"

#include "common/errors.h"

namespace tessdb {

bool is_mirror_file_lost(FileSystem& shared_memory, const std::string& name) {
  const ErrorCode code = shared_memory.open_file(name, {}).get_code();
  return code == ErrorCode::kNotFound || code == ErrorCode::kCorruption;
}

Status replace_mirror_file(FileSystem& shared_memory, const std::string& name, ByteView contents) {
  const std::string partial_name = name + std::string(kPartialMirrorSuffix);
  Status status = [&]() -> Status {
    TESSDB_ASSIGN_OR_RETURN(file, shared_memory.open_file(partial_name, {.create = true}));
    TESSDB_RETURN_IF_ERROR(file->write_at(0, contents));
    return shared_memory.rename_file(partial_name, name);
  }();
  if (!status.is_ok()) {
    std::ignore = shared_memory.remove_file(partial_name);
  }
  return status;
}

Result<std::string> read_mirror_file(FileSystem& shared_memory, const std::string& name) {
  TESSDB_ASSIGN_OR_RETURN(file, shared_memory.open_file(name, {}));
  TESSDB_ASSIGN_OR_RETURN(size, file->get_size());
  std::string contents(size, '\0');
  TESSDB_RETURN_IF_ERROR(file->read_at(0, contents).get_status());
  return contents;
}

std::vector<std::string> list_mirror_names(FileSystem& shared_memory) {
  Result<std::vector<std::string>> names = shared_memory.list_files();
  return names.is_ok() ? *std::move(names) : std::vector<std::string>();
}

}  // namespace tessdb
