#include "transfer/stream_file.h"

#include <sys/param.h>

#include <filesystem>

#include "common/file_descriptor.h"

namespace tessdb::transfer {
namespace {

// Writing back gigabytes at once would stall the redo log of a node on the same disk.
constexpr std::size_t kMaxDirtyByteCount = 4 * kMiB;

// Follows symbolic links, even to a file that does not exist yet.
std::string resolve_links(std::filesystem::path path) {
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

}  // namespace

bool is_replaceable_path(const std::string& path) {
  std::error_code ignored_error;  // Opening the file reports it.
  const std::filesystem::file_status status = std::filesystem::status(path, ignored_error);
  return path != kStandardStreamPath &&
         (status.type() == std::filesystem::file_type::not_found || is_regular_file(status));
}

void StreamCloser::operator()(std::FILE* stream) const {
  if (stream != stdin && stream != stdout) {
    std::fclose(stream);
  }
}

Result<InputFile> InputFile::open(const std::string& path) {
  std::FILE* stream = path == kStandardStreamPath ? stdin : std::fopen(path.c_str(), "re");
  if (stream == nullptr) {
    return make_system_error("open", path);
  }
  return InputFile(path, stream);
}

InputFile InputFile::open_memory(ByteView bytes) {
  std::FILE* stream = fmemopen(const_cast<char*>(bytes.data()), bytes.size(), "r");
  TESSDB_CHECK(stream != nullptr);
  return {"memory", stream};
}

Result<std::size_t> InputFile::read(std::size_t count, Buffer& output) {
  const std::size_t read_count = std::fread(output.extend(count), 1, count, stream_.get());
  output.truncate(output.size() - count + read_count);
  if (std::ferror(stream_.get()) != 0) {
    return make_system_error("read", path_);
  }
  return read_count;
}

Result<OutputFile> OutputFile::create(const std::string& path) {
  if (path == kStandardStreamPath) {
    return OutputFile("standard output", "", stdout);
  }
  const std::string final_path = is_replaceable_path(path) ? resolve_links(path) : path;
  std::string temporary_path;
  std::FILE* stream = nullptr;
  if (!is_replaceable_path(path)) {
    stream = std::fopen(path.c_str(), "we");
  } else {
    temporary_path = final_path + ".partial-XXXXXX";
    const int descriptor = mkostemp(temporary_path.data(), O_CLOEXEC);
    stream = descriptor >= 0 ? fdopen(descriptor, "w") : nullptr;
  }
  if (stream == nullptr) {
    return make_system_error("create", path);
  }
  return OutputFile(final_path, std::move(temporary_path), stream);
}

OutputFile::~OutputFile() {
  if (stream_ && !temporary_path_.empty()) {
    unlink(temporary_path_.c_str());
  }
}

Status OutputFile::write(ByteView bytes) {
  if (!bytes.empty() && std::fwrite(bytes.data(), bytes.size(), 1, stream_.get()) != 1) {
    return make_system_error("write", path_);
  }
  dirty_byte_count_ += bytes.size();
  if (!temporary_path_.empty() && dirty_byte_count_ >= kMaxDirtyByteCount) {
    dirty_byte_count_ = 0;
    if (sync_file_range(fileno(stream_.get()), 0, 0,
                        SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE) != 0) {
      return make_system_error("write", path_);
    }
  }
  return {};
}

Status OutputFile::commit() {
  if (std::fflush(stream_.get()) != 0) {
    return make_system_error("write", path_);
  }
  if (!temporary_path_.empty() &&
      (fsync(fileno(stream_.get())) != 0 || rename(temporary_path_.c_str(), path_.c_str()) != 0 ||
       fsync(open_directory(std::filesystem::absolute(path_).parent_path()).get()) != 0)) {
    return make_system_error("write", path_);
  }
  stream_.reset();
  return {};
}

}  // namespace tessdb::transfer
