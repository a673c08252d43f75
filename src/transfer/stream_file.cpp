#include "transfer/stream_file.h"

#include <absl/strings/numbers.h>
#include <sys/param.h>
#include <sys/stat.h>

#include <filesystem>
#include <optional>

#include "common/durable_file.h"

namespace tessdb::transfer {
namespace {

// Writing back gigabytes at once would stall the redo log of a node on the same disk.
constexpr std::size_t kMaxDirtyByteCount = 4 * kMiB;

bool is_open_as(const struct stat& file, int descriptor) {
  struct stat opened {};
  return fstat(descriptor, &opened) == 0 && opened.st_dev == file.st_dev &&
         opened.st_ino == file.st_ino;
}

// Returns the descriptor of this process that `path` stands for: "-", /dev/fd/N, a link to that, or
// the file of a standard stream. Opening or replacing it would destroy what it already holds.
std::optional<int> find_output_descriptor(const std::string& path) {
  if (path == kStandardStreamPath) {
    return STDOUT_FILENO;
  }
  std::error_code error;
  std::filesystem::path link = path;
  for (int link_count = 0; link_count < MAXSYMLINKS && !error; ++link_count) {
    if (int descriptor = 0;
        absl::SimpleAtoi(link.filename().native(), &descriptor) &&
        std::filesystem::equivalent(link.parent_path(), "/proc/self/fd", error)) {
      // The descriptors that this process has opened itself, such as its sockets, have FD_CLOEXEC.
      return fcntl(descriptor, F_GETFD) == 0 ? descriptor : -1;
    }
    link = link.parent_path() / std::filesystem::read_symlink(link, error);
  }
  for (const int descriptor : {STDOUT_FILENO, STDERR_FILENO}) {
    if (struct stat file{}; stat(path.c_str(), &file) == 0 && is_open_as(file, descriptor)) {
      return descriptor;
    }
  }
  return std::nullopt;
}

}  // namespace

bool is_replaceable_path(const std::string& path) {
  std::error_code ignored_error;  // Opening the file reports it.
  const std::filesystem::file_status status = std::filesystem::status(path, ignored_error);
  return !find_output_descriptor(path) &&
         (status.type() == std::filesystem::file_type::not_found || is_regular_file(status));
}

bool writes_to_stream(const std::string& path, std::FILE* stream) {
  const std::optional<int> descriptor = find_output_descriptor(path);
  struct stat attributes {};
  return descriptor && fstat(*descriptor, &attributes) == 0 &&
         is_open_as(attributes, fileno(stream));
}

bool writes_to_nonempty_file(const std::string& path) {
  const std::optional<int> descriptor = find_output_descriptor(path);
  struct stat attributes {};
  return descriptor && fstat(*descriptor, &attributes) == 0 && S_ISREG(attributes.st_mode) &&
         attributes.st_size > 0;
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
  const std::optional<int> inherited_descriptor = find_output_descriptor(path);
  if (inherited_descriptor == STDOUT_FILENO) {
    return OutputFile("standard output", "", stdout);
  }
  const std::string final_path = is_replaceable_path(path) ? resolve_links(path).string() : path;
  std::string temporary_path;
  std::FILE* stream = nullptr;
  if (inherited_descriptor) {
    stream = fdopen(dup(*inherited_descriptor), "w");
  } else if (!is_replaceable_path(path)) {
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

Status OutputFile::flush() {
  return std::fflush(stream_.get()) == 0 ? Status() : make_system_error("write", path_);
}

Status OutputFile::commit() {
  TESSDB_RETURN_IF_ERROR(flush());
  const int descriptor = fileno(stream_.get());
  if (!temporary_path_.empty()) {
    TESSDB_RETURN_IF_ERROR(commit_temporary_file(descriptor, temporary_path_, path_));
  } else if (fsync(descriptor) != 0 && errno != EINVAL && errno != EROFS) {  // Those of a pipe.
    return make_system_error("write", path_);
  }
  stream_.reset();
  return {};
}

}  // namespace tessdb::transfer
