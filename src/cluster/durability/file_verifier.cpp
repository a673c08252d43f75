#include "cluster/durability/file_verifier.h"

namespace tessdb {

Result<bool> FileVerifier::verify_bytes(std::size_t byte_count) {
  if (!reader_) {
    TESSDB_ASSIGN_OR_RETURN(reader, ChunkReader::open(files_, file_.name, file_.file_id));
    reader_ = std::move(reader);
  }
  const std::uint64_t step_end = std::min(offset_ + byte_count, file_.end_offset);
  while (offset_ < step_end) {
    TESSDB_ASSIGN_OR_RETURN(chunk, reader_->read_chunk(offset_, byte_count));
    offset_ = chunk.next_offset;
  }
  return offset_ >= file_.end_offset;
}

}  // namespace tessdb
