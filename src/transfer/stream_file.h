#pragma once

// Sequential access to files and pipes. The path "-" stands for standard input or output.

#include <cstdio>
#include <memory>
#include <string>

#include "common/buffer.h"
#include "tessdb/status.h"

namespace tessdb::transfer {

inline constexpr std::string_view kStandardStreamPath = "-";

// Returns false for a stream or a device, which OutputFile writes in place. It follows links.
bool is_replaceable_path(const std::string& path);

// Returns true if an OutputFile for `path` shares its destination with `stream`, so that any text
// on `stream` would corrupt it.
bool writes_to_stream(const std::string& path, std::FILE* stream);

// Returns true if an OutputFile for `path` would write in place to a file that has content.
bool writes_to_nonempty_file(const std::string& path);

struct StreamCloser {
  void operator()(std::FILE* stream) const;
};

class InputFile {
 public:
  static Result<InputFile> open(const std::string& path);
  // `bytes` must outlive the result.
  static InputFile open_memory(ByteView bytes);

  // Appends `count` bytes to `output`, or fewer at the end of the input. Returns their number.
  Result<std::size_t> read(std::size_t count, Buffer& output);
  [[nodiscard]] bool is_seekable() const { return std::ftell(stream_.get()) >= 0; }
  [[nodiscard]] const std::string& get_path() const { return path_; }

 private:
  InputFile(std::string path, std::FILE* stream) : path_(std::move(path)), stream_(stream) {}

  std::string path_;
  std::unique_ptr<std::FILE, StreamCloser> stream_;
};

// A regular file is written under a temporary name, with mode 0600, so that the destination is
// either complete or unchanged. The destructor removes an uncommitted file.
class OutputFile {
 public:
  static Result<OutputFile> create(const std::string& path);
  OutputFile(OutputFile&&) = default;
  ~OutputFile();

  Status write(ByteView bytes);
  Status flush();
  // Returns where the contents are until commit. It is empty for a stream or a device.
  [[nodiscard]] const std::string& get_temporary_path() const { return temporary_path_; }
  // Makes the contents durable under the final name. It is the last call.
  Status commit();

 private:
  OutputFile(std::string path, std::string temporary_path, std::FILE* stream)
      : path_(std::move(path)), temporary_path_(std::move(temporary_path)), stream_(stream) {}

  std::string path_;
  std::string temporary_path_;
  std::unique_ptr<std::FILE, StreamCloser> stream_;
  std::size_t dirty_byte_count_ = 0;
};

}  // namespace tessdb::transfer
