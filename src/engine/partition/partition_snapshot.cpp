// Writes and installs the snapshots of PartitionState.

#include "common/errors.h"
#include "engine/partition/snapshot_format.h"

namespace tessdb {
namespace {

Status make_unknown_kind_error(PieceKind kind) {
  return make_error(ErrorCode::kCorruption, "snapshot piece has the unknown kind {}",
                    static_cast<int>(kind));
}

Result<SealedPieceRecord> decode_sealed_piece(ByteView encoded) {
  if (const std::optional<SealedPieceRecord> record = decode<SealedPieceRecord>(encoded)) {
    return *record;
  }
  return make_error(ErrorCode::kCorruption, "malformed piece of a sealed log of {} bytes",
                    encoded.size());
}

Result<SliceRecord> decode_slice(ByteView encoded) {
  if (const std::optional<SliceRecord> record = decode<SliceRecord>(encoded)) {
    return *record;
  }
  return make_error(ErrorCode::kCorruption, "malformed slice of {} bytes", encoded.size());
}

class PartitionSnapshotCursor final : public SnapshotCursor {
 public:
  PartitionSnapshotCursor(const PartitionState& state, std::string header)
      : sealed_logs_(state.get_sealed_logs()),
        slices_(state.get_slices().get_slices()),
        outcomes_(state.get_outcomes()),
        header_(std::move(header)),
        rows_(state.get_store()) {}

  bool read_piece(Buffer& output, std::size_t target_bytes) override {
    if (!header_.empty()) {
      encode(output, PieceKind::kHeader, TrailingBytes{header_});
      header_ = std::string();
      return true;
    }
    if (read_sealed_piece(output) || read_slice(output)) {
      return true;
    }
    if (next_session_) {
      encode(output, PieceKind::kSessions);
      next_session_ = outcomes_.write_sessions(*next_session_, target_bytes, output);
      return true;
    }
    const std::size_t start_size = output.size();
    encode(output, PieceKind::kRows);
    const bool has_rows = rows_.read_piece(output, target_bytes);
    if (!has_rows) {
      output.truncate(start_size);
    }
    return has_rows;
  }

  [[nodiscard]] std::unique_ptr<SnapshotCursor> clone() const override {
    return std::make_unique<PartitionSnapshotCursor>(*this);
  }

 private:
  bool read_sealed_piece(Buffer& output) {
    const SealedLogTable::PieceMap& pieces = sealed_logs_.get_pieces();
    const auto piece = last_sealed_key_ ? pieces.upper_bound(*last_sealed_key_) : pieces.end();
    if (piece == pieces.end()) {
      last_sealed_key_.reset();
      return false;
    }
    last_sealed_key_ = piece->first;
    encode(output, PieceKind::kSealedPiece,
           SealedPieceRecord{piece->first.log, piece->first.base, {piece->second}});
    return true;
  }

  bool read_slice(Buffer& output) {
    const auto slice = last_slice_key_ ? slices_.upper_bound(*last_slice_key_) : slices_.end();
    if (slice == slices_.end()) {
      last_slice_key_.reset();
      return false;
    }
    const auto& [key, stored] = *slice;
    last_slice_key_ = key;
    encode(output, PieceKind::kSlice,
           SliceRecord{key.first, key.second, stored.reserved_bytes, {stored.contents}});
    return true;
  }

  const SealedLogTable& sealed_logs_;
  const SliceTable::SliceMap& slices_;
  const OutcomeTable& outcomes_;
  std::string header_;  // Empty once it is read.
  std::optional<SealedLogTable::Key> last_sealed_key_ = SealedLogTable::Key();
  std::optional<SliceTable::Key> last_slice_key_ = SliceTable::Key();
  std::optional<SessionId> next_session_ = SessionId();
  RowSnapshotCursor rows_;
};

}  // namespace

std::unique_ptr<SnapshotCursor> PartitionState::start_snapshot() {
  Buffer header;
  write_header(header, false);
  return std::make_unique<PartitionSnapshotCursor>(*this, std::string(header.get_view()));
}

Status PartitionState::install_piece(ByteView piece) {
  announce_replacement();
  digest_.reset();
  Decoder decoder(piece);
  const auto kind = decoder.read<PieceKind>();
  switch (kind) {
    case PieceKind::kHeader:
      return install_header(decoder.get_remainder());
    case PieceKind::kSessions:
      return outcomes_.install_sessions(decoder.get_remainder());
    case PieceKind::kRows:
      return store_.install_piece(decoder.get_remainder());
    case PieceKind::kSealedPiece: {
      TESSDB_ASSIGN_OR_RETURN(record, decode_sealed_piece(decoder.get_remainder()));
      sealed_logs_.add_piece(record);
      return {};
    }
    case PieceKind::kSlice: {
      TESSDB_ASSIGN_OR_RETURN(record, decode_slice(decoder.get_remainder()));
      slices_.add_slice(record, store_.get_memory());
      return {};
    }
  }
  return make_unknown_kind_error(kind);
}

Status PartitionState::verify_piece(ByteView piece) const {
  Decoder decoder(piece);
  const auto kind = decoder.read<PieceKind>();
  switch (kind) {
    case PieceKind::kHeader:
      return PartitionState(0, 0).install_header(decoder.get_remainder());
    case PieceKind::kSessions:
      return OutcomeTable::verify_sessions(decoder.get_remainder());
    case PieceKind::kRows:
      return store_.verify_piece(decoder.get_remainder());
    case PieceKind::kSealedPiece:
      return decode_sealed_piece(decoder.get_remainder()).get_status();
    case PieceKind::kSlice:
      return decode_slice(decoder.get_remainder()).get_status();
  }
  return make_unknown_kind_error(kind);
}

std::uint64_t PartitionState::estimate_snapshot_bytes() const {
  return store_.get_logical_bytes() + sealed_logs_.get_bytes() + outcomes_.get_reply_bytes() +
         outcomes_.get_archive_bytes();
}

void PartitionState::write_header(Buffer& output, bool is_for_digest) const {
  SnapshotHeader header{epoch_, closed_epoch_, outcomes_.get_expiry_epoch(), get_catalog()};
  prepares_.visit_open_records([&](Lsn lsn, const OpenRecordQueue::Entry& entry) {
    header.prepares.push_back(
        {{entry.attributes.term, lsn}, entry.attributes.epoch, prepares_.get_contents(entry)});
  });
  std::tie(header.decisions, header.decision_lsns) = collect_decisions();
  header.outages = outages_;
  header.epoch_intervals = epoch_intervals_;
  if (is_for_digest) {
    header.decision_lsns.clear();
    for (auto& [attempt, decision] : header.decisions) {
      decision.remote_effects = {};
    }
  } else {
    header.write_schema_versions = store_.list_write_schema_versions();
    header.recent_commits = outcomes_.get_recent_commits().list_commits();
  }
  const std::size_t start = output.size();
  encode(output, header);
  if (is_for_digest) {
    // Release 0.5.0 hashes a header without the last field.
    output.truncate(output.size() - encode_to_string(header.recent_commits).size());
    store_unaligned(output.data() + start,
                    static_cast<std::uint32_t>(output.size() - start - sizeof(std::uint32_t)));
  }
}

Status PartitionState::install_header(ByteView encoded) {
  std::optional<SnapshotHeader> header = decode<SnapshotHeader>(encoded);
  if (!header) {
    return make_error(ErrorCode::kCorruption, "malformed snapshot header of {} bytes",
                      encoded.size());
  }
  clear();
  outages_ = std::move(header->outages);
  epoch_intervals_ = std::move(header->epoch_intervals);
  epoch_ = header->epoch;
  closed_epoch_ = header->closed_epoch;
  outcomes_.set_expiry_epoch(header->expiry_epoch);
  for (const RecentCommit& commit : header->recent_commits) {
    outcomes_.install_recent_commit(commit);
  }
  store_.set_catalog(std::move(header->catalog));
  store_.install_write_schema_versions(header->write_schema_versions);
  // Release 0.1.0 wrote them in the order of their IDs.
  std::ranges::sort(header->prepares, {}, &StoredPrepare::position);
  for (const StoredPrepare& stored : header->prepares) {
    irrevocable_lsn_ = stored.position.lsn;
    const std::optional<PrepareView> prepare = decode<PrepareView>(stored.payload);
    if (!prepare || !add_prepare(*prepare, stored.payload, stored.position, stored.vote_epoch)) {
      return make_error(ErrorCode::kCorruption, "snapshot has an invalid prepare of LSN {}",
                        stored.position.lsn);
    }
  }
  // Without LSNs, any distinct numbers below the later records serve.
  std::map<Lsn, OpenDecision> decisions;
  for (std::size_t index = 0; const auto& [attempt, decision] : header->decisions) {
    const Lsn lsn = index < header->decision_lsns.size() ? header->decision_lsns[index] : index + 1;
    if (lsn == 0 || !decisions.emplace(lsn, OpenDecision{attempt, decision}).second) {
      return make_error(ErrorCode::kCorruption, "snapshot has an invalid decision of LSN {}", lsn);
    }
    ++index;
  }
  for (const auto& [lsn, open] : decisions) {
    decisions_.add_record(lsn, {open.decision.commit_epoch}, open);
    irrevocable_lsn_ = std::max(irrevocable_lsn_, lsn);
  }
  return {};
}

}  // namespace tessdb
