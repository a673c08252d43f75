#include "cluster/replication/mirror_memory.h"

#include "common/errors.h"

namespace tessdb {
namespace {

// The worker waits for the kernel in each step, so they are small. All workers of a host release at
// the same time, and contend for the kernel's page lists (journal/tail_latency.md).
constexpr std::size_t kGrowthBlockCount = 2;
constexpr std::size_t kMaxReleaseBytes = 256 * kKiB;
constexpr std::size_t kMinMarkedBlockCount = 32;

}  // namespace

Result<MirrorMemory> MirrorMemory::create(FileSystem& shared_memory, const std::string& name,
                                          std::uint32_t partition_count, std::size_t max_bytes) {
  const auto block_bytes = static_cast<std::uint32_t>(
      std::clamp<std::size_t>(std::bit_floor(max_bytes / 2048), 256, 32 * kKiB));
  std::ignore = shared_memory.remove_file(name);
  TESSDB_ASSIGN_OR_RETURN(file, shared_memory.open_file(name, {.create = true}));
  MirrorMemory memory(std::move(file),
                      {MirrorLayout::get_current_version(), partition_count, block_bytes});
  TESSDB_RETURN_IF_ERROR(memory.resize_file(0));
  memory.get_object<MirrorLayout>(0) = memory.layout_;
  return memory;
}

Status MirrorMemory::resize_file(std::size_t block_count) {
  TESSDB_ASSIGN_OR_RETURN(memory, file_->resize_mapping(layout_.get_block_offset(block_count)));
  memory_ = memory;
  is_used_.resize(block_count);
  return {};
}

Result<MirrorMemory::BlockIndex> MirrorMemory::allocate_block(std::size_t max_bytes) {
  const auto* found =
      is_used_.empty()
          ? nullptr
          : static_cast<const std::uint8_t*>(std::memchr(is_used_.data(), 0, is_used_.size()));
  const std::size_t index = found == nullptr ? is_used_.size() : found - is_used_.data();
  if (index == is_used_.size()) {
    const std::size_t max_block_count = max_bytes / layout_.block_bytes;
    if (index >= max_block_count) {
      return make_error(ErrorCode::kOverloaded,
                        "the worker's {} bytes are in use (durability.max_mirror_bytes)",
                        index * layout_.block_bytes);
    }
    TESSDB_RETURN_IF_ERROR(resize_file(std::min(index + kGrowthBlockCount, max_block_count)));
  }
  is_used_[index] = 1;
  peak_block_count_ = std::max(peak_block_count_, index + 1);
  return static_cast<BlockIndex>(index);
}

void MirrorMemory::free_block(BlockIndex block) { is_used_[block] = 0; }

// Half as many blocks again stay, so that a steady load does not make the file grow and shrink.
std::size_t MirrorMemory::count_needed_blocks() const {
  return peak_block_count_ * 3 / 2 + kGrowthBlockCount;
}

void MirrorMemory::mark_unused_memory() {
  const std::size_t needed_count = count_needed_blocks();
  peak_block_count_ = 0;
  first_marked_block_ = is_used_.size() >= needed_count + kMinMarkedBlockCount
                            ? std::optional(needed_count)
                            : std::nullopt;
}

void MirrorMemory::release_unused_memory() {
  if (!first_marked_block_) {
    return;
  }
  const std::size_t min_count = std::max(*first_marked_block_, count_needed_blocks());
  std::size_t count = is_used_.size();
  while (count > min_count && (is_used_.size() - count) * layout_.block_bytes < kMaxReleaseBytes &&
         is_used_[count - 1] == 0) {
    --count;
  }
  if (count < is_used_.size()) {
    std::ignore = resize_file(count);  // After an error, the file only stays larger.
  }
}

}  // namespace tessdb
