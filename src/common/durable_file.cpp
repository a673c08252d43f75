#include "common/durable_file.h"

#include <sys/param.h>
#include <sys/stat.h>

namespace tessdb {
namespace {

// EPERM means that root lacks CAP_CHOWN, and EINVAL that its user namespace lacks the owner.
bool copy_owner_if_root(const std::filesystem::path& directory, const FileDescriptor& file) {
  struct stat attributes {};
  return geteuid() != 0 || (stat(directory.c_str(), &attributes) == 0 &&
                            (fchown(file.get(), attributes.st_uid, attributes.st_gid) == 0 ||
                             errno == EPERM || errno == EINVAL));
}

}  // namespace

std::filesystem::path resolve_links(std::filesystem::path path) {
  std::error_code error;
  for (int link_count = 0; link_count < MAXSYMLINKS; ++link_count) {
    const std::filesystem::path target = std::filesystem::read_symlink(path, error);
    if (error) {
      break;
    }
    path = path.parent_path() / target;
  }
  return path;
}

Status write_fully(int descriptor, std::string_view bytes, std::string_view name) {
  while (!bytes.empty()) {
    const ssize_t count = write(descriptor, bytes.data(), bytes.size());
    if (count < 0 && errno != EINTR) {
      return make_system_error("write", name);
    }
    bytes.remove_prefix(std::max<ssize_t>(count, 0));
  }
  return {};
}

Status sync_parent_directory(const std::filesystem::path& path) {
  const std::string parent = std::filesystem::absolute(path).parent_path();
  const FileDescriptor directory = open_directory(parent);
  return directory.is_open() && fsync(directory.get()) == 0 ? Status()
                                                            : make_system_error("sync", parent);
}

Status create_durable_directory(const std::filesystem::path& path, mode_t mode) {
  if (access(path.c_str(), F_OK) == 0) {
    return {};
  }
  TESSDB_RETURN_IF_ERROR(create_durable_directory(path.parent_path(), ACCESSPERMS));
  if (mkdir(path.c_str(), mode) != 0 && errno != EEXIST) {
    return make_system_error("create", path.native());
  }
  return sync_parent_directory(path);
}

Status commit_temporary_file(int descriptor, const std::string& temporary_path,
                             const std::string& path) {
  if (fsync(descriptor) != 0 || rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_system_error("write", path);
  }
  return sync_parent_directory(path);
}

Status replace_file(const std::filesystem::path& path, std::string_view content, mode_t mode) {
  const std::filesystem::path target = std::filesystem::absolute(resolve_links(path));
  std::string temporary_path = target.native() + ".partial-XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.is_open()) {
    return make_system_error("create", path.native());
  }
  Status status = fchmod(file.get(), mode) == 0 && copy_owner_if_root(target.parent_path(), file) &&
                          write(file.get(), content.data(), content.size()) == std::ssize(content)
                      ? commit_temporary_file(file.get(), temporary_path, target)
                      : make_system_error("write", path.native());
  if (!status.is_ok()) {
    unlink(temporary_path.c_str());
  }
  return status;
}

}  // namespace tessdb
