#pragma once

#include <filesystem>

#include "common/durable_file.h"
#include "common/file_system.h"

namespace tessdb {

class PosixFile final : public File {
 public:
  // `is_direct` states that `descriptor` has O_DIRECT.
  PosixFile(FileDescriptor descriptor, std::string path, bool is_direct)
      : descriptor_(std::move(descriptor)), path_(std::move(path)), is_direct_(is_direct) {}

  Result<std::size_t> read_at(std::uint64_t offset, std::span<char> destination) override;
  Status write_at(std::uint64_t offset, ByteView bytes) override;
  Status truncate(std::uint64_t size) override;
  Status sync() override;
  Result<std::uint64_t> get_size() override;

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  [[nodiscard]] const std::string& get_path() const { return path_; }

 private:
  FileDescriptor descriptor_;
  std::string path_;
  bool is_direct_;
};

// Returns the names in ascending order.
Result<std::vector<std::string>> list_regular_files(const std::filesystem::path& directory);

}  // namespace tessdb
