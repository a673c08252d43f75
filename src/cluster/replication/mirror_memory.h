#pragma once

#include "cluster/replication/mirror_files.h"

namespace tessdb {

// One worker's mapped mirror file, and the allocator of its blocks. The destructor keeps the file.
class MirrorMemory {
 public:
  using BlockIndex = MirrorLayout::BlockIndex;

  // Replaces any file of that name. `max_bytes` determines the size of the blocks.
  static Result<MirrorMemory> create(FileSystem& shared_memory, const std::string& name,
                                     std::uint32_t partition_count, std::size_t max_bytes);

  // The results of these four are valid until the next allocate_block or release_unused_memory.
  MirrorSlot<MirroredWorker>& get_worker_slot() {
    return get_object<MirrorSlot<MirroredWorker>>(MirrorLayout::get_worker_offset());
  }
  MirrorSlot<MirroredLog>& get_replica_slot(PartitionId partition) {
    return get_object<MirrorSlot<MirroredLog>>(MirrorLayout::get_replica_offset(partition.value));
  }
  BlockIndex& get_next_block(BlockIndex block) {
    return get_object<BlockIndex>(layout_.get_block_offset(block));
  }
  char* get_payload(BlockIndex block) {
    return memory_.data() + layout_.get_block_offset(block) + MirrorLayout::kBlockHeaderBytes;
  }

  // Returns the free block with the lowest index. The blocks grow up to `max_bytes`.
  Result<BlockIndex> allocate_block(std::size_t max_bytes);
  // Precondition: no slot refers to `block`.
  void free_block(BlockIndex block);
  // Marks the blocks that were not used since the last call for release_unused_memory.
  void mark_unused_memory();
  // Shrinks the file by a few of the marked blocks, unless they are needed again.
  void release_unused_memory();

  // Marks the earlier stores as the writer's, which a successor checks. See open_shared_memory.
  void confirm_stores() { std::ignore = file_->sync(); }

  [[nodiscard]] const MirrorLayout& get_layout() const { return layout_; }
  [[nodiscard]] std::size_t get_file_bytes() const { return memory_.size(); }
  [[nodiscard]] std::size_t sum_block_bytes() const {
    return is_used_.size() * layout_.block_bytes;
  }

 private:
  MirrorMemory(std::unique_ptr<File> file, MirrorLayout layout)
      : file_(std::move(file)), layout_(layout) {}

  template <typename T>
  T& get_object(std::size_t offset) {
    return *reinterpret_cast<T*>(memory_.data() + offset);
  }
  Status resize_file(std::size_t block_count);
  [[nodiscard]] std::size_t count_needed_blocks() const;

  std::unique_ptr<File> file_;
  MirrorLayout layout_;
  std::span<char> memory_;
  std::vector<std::uint8_t> is_used_;  // For each block.
  std::size_t peak_block_count_ = 0;   // Up to the last block allocated since the last mark.
  std::optional<std::size_t> first_marked_block_;
};

}  // namespace tessdb
