#pragma once

// Changes of the file system that survive a power loss.

#include <filesystem>

#include "common/file_descriptor.h"

namespace tessdb {

// Follows symbolic links, even to a file that does not exist yet.
std::filesystem::path resolve_links(std::filesystem::path path);

// Writes all of `bytes`. An error names the file as `name`.
Status write_fully(int descriptor, std::string_view bytes, std::string_view name);

// Makes the creation, renaming or removal of `path` durable.
Status sync_parent_directory(const std::filesystem::path& path);

// Creates the directory `path`, which is absolute and has no trailing slash, and its missing
// parents.
Status create_durable_directory(const std::filesystem::path& path, mode_t mode);

// Syncs `descriptor`, which is the file at `temporary_path`, and durably renames it to `path`.
Status commit_temporary_file(int descriptor, const std::string& temporary_path,
                             const std::string& path);

// Atomically replaces the file at `path`, or the target of that link. If root calls this and may
// change owners, the owner of the directory owns the file, so that a service account can read it.
Status replace_file(const std::filesystem::path& path, std::string_view content, mode_t mode);

}  // namespace tessdb
