#pragma once

#include <map>

#include "common/errors.h"
#include "common/file_system.h"

namespace tessdb::bench {

// Stores only the names and sizes of its files, so reads fail. Not thread-safe.
class DiscardingFileSystem final : public FileSystem {
 public:
  // Adds the size of each write to `written_bytes`.
  explicit DiscardingFileSystem(std::uint64_t& written_bytes) : written_bytes_(written_bytes) {}

  Result<std::unique_ptr<File>> open_file(const std::string& name, OpenOptions options) override {
    if (!options.create && !sizes_.contains(name)) {
      return make_error(ErrorCode::kNotFound, "file {} does not exist", name);
    }
    const auto entry = sizes_.try_emplace(name, std::make_shared<std::uint64_t>()).first;
    return std::unique_ptr<File>(std::make_unique<DiscardingFile>(entry->second, written_bytes_));
  }
  Result<std::vector<std::string>> list_files() override {
    std::vector<std::string> names;
    names.reserve(sizes_.size());
    for (const auto& [name, size] : sizes_) {
      names.push_back(name);
    }
    return names;
  }
  Status rename_file(const std::string& old_name, const std::string& new_name) override {
    sizes_[new_name] = sizes_.at(old_name);
    return remove_file(old_name);
  }
  Status remove_file(const std::string& name) override {
    sizes_.erase(name);
    return {};
  }
  Status sync_directory() override { return {}; }

 private:
  class DiscardingFile final : public File {
   public:
    DiscardingFile(std::shared_ptr<std::uint64_t> size, std::uint64_t& written_bytes)
        : size_(std::move(size)), written_bytes_(written_bytes) {}

    Result<std::size_t> read_at(std::uint64_t /*offset*/,
                                std::span<char> /*destination*/) override {
      return make_error(ErrorCode::kFailedPrecondition, "the file's contents were discarded");
    }
    Status write_at(std::uint64_t offset, ByteView bytes) override {
      written_bytes_ += bytes.size();
      return truncate(std::max(*size_, offset + bytes.size()));
    }
    Status truncate(std::uint64_t size) override {
      *size_ = size;
      return {};
    }
    Status sync() override { return {}; }
    Result<std::uint64_t> get_size() override { return *size_; }

   private:
    std::shared_ptr<std::uint64_t> size_;
    std::uint64_t& written_bytes_;
  };

  std::map<std::string, std::shared_ptr<std::uint64_t>> sizes_;
  std::uint64_t& written_bytes_;
};

}  // namespace tessdb::bench
