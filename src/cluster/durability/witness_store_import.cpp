// How WitnessStore moves the TailMirrors of crashed processes to disk. Their pieces are usable at
// once, so a full disk hides none.

#include <spdlog/spdlog.h>

#include "cluster/durability/witness_store.h"
#include "cluster/replication/inherited_mirrors.h"
#include "common/errors.h"

namespace tessdb {

void WitnessStore::load_tail_mirrors() {
  for (const std::string& name :
       list_inherited_tail_mirrors(shared_memory_, context_.incarnation)) {
    Result<std::vector<MirroredPiece>> pieces =
        read_tail_mirror(*shared_memory_, name, context_.config.replication.copy_piece_bytes);
    if (!pieces.is_ok()) {
      spdlog::error("cannot restore the end of a witness log: {}", pieces.get_status());
      continue;
    }
    const FileNumber number = ++last_file_number_;
    file_uses_.try_emplace(number);
    PendingImport& pending = pending_imports_[number] = {name, *std::move(pieces)};
    for (std::size_t index = 0; index < pending.pieces.size(); ++index) {
      MirroredPiece& piece = pending.pieces[index];
      piece.header.sequence = ++last_sequence_;
      piece.header.record_bytes = piece.records.size();
      add_piece(++last_earlier_piece_, {number, {piece.header, index}});
    }
    release_file_if_unused(number);
  }
}

Status WitnessStore::write_pending_imports() {
  while (!pending_imports_.empty()) {
    const auto& [number, pending] = *pending_imports_.begin();
    const std::string file_name = make_file_name(++last_file_number_);
    const Result<std::vector<LocatedWitnessPiece>> pieces = write_import(pending, file_name);
    if (!pieces.is_ok()) {
      unused_names_.push_back(file_name);
      return pieces.get_status();
    }
    for (auto& [key, location] : locations_) {
      if (location.file == number) {
        location.piece = pieces->at(location.piece.records_offset);
      }
    }
    FileUse& use = file_uses_.at(number);
    use.name = file_name;
    record_file_end(use, pieces->back());
    finish_import(number);
  }
  return {};
}

Result<std::vector<LocatedWitnessPiece>> WitnessStore::write_import(const PendingImport& pending,
                                                                    const std::string& file_name) {
  TESSDB_ASSIGN_OR_RETURN(writer, WitnessFileWriter::create(files_, file_name));
  std::vector<LocatedWitnessPiece> pieces;
  for (const MirroredPiece& piece : pending.pieces) {
    TESSDB_ASSIGN_OR_RETURN(located, writer.append_piece(piece.header, piece.records));
    pieces.push_back(located);
  }
  TESSDB_RETURN_IF_ERROR(writer.sync_pieces(files_));
  return pieces;
}

// If the mirror remains, the next process finds both copies of its pieces.
void WitnessStore::finish_import(FileNumber number) {
  std::ignore = shared_memory_->remove_file(pending_imports_.extract(number).mapped().mirror_name);
}

Result<std::string> WitnessStore::read_records(const Location& location) {
  const auto pending = pending_imports_.find(location.file);
  if (pending != pending_imports_.end()) {
    return pending->second.pieces.at(location.piece.records_offset).records;
  }
  return read_witness_records(files_, file_uses_.at(location.file).name, location.piece);
}

}  // namespace tessdb
