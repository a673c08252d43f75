#include "engine/storage/table_scan.h"

#include <bitset>
#include <list>
#include <map>

#include "engine/program/program_errors.h"
#include "engine/program/result_codec.h"
#include "engine/storage/table_store.h"

namespace tessdb {
namespace {

// Keeps a page within kMaxExaminedRowCount and kMaxResultsSize.
constexpr std::size_t kMaxPageBytes = 4 * kMiB;
// A row's long strings cost only if they are returned or are operands.
constexpr std::size_t kBytesPerExaminedRow = 128;
constexpr std::size_t kPreservedPageBytes = 64 * kKiB;
constexpr std::size_t kBeforeImageOverhead = 160;

class TableScanImpl final : public TableScan {
 public:
  TableScanImpl(const RowStore& store, std::shared_ptr<const CompiledProgram> program,
                ByteView parameters, std::size_t memory_limit)
      : store_(store),
        program_(std::move(program)),
        operation_(program_->operations.front()),
        parameters_(parameters),
        memory_limit_(memory_limit) {}

  Status bind_parameters() {
    program_bytes_ = sizeof(*this) + sizeof(CompiledProgram) + sizeof(CompiledOperation) +
                     program_->expressions.count_bytes() + parameters_.size() +
                     program_->parameter_count * sizeof(ValueView);
    return bound_program_->set_parameters(*program_, parameters_);
  }

  void preserve_rows(ByteView write_set) override {
    const TableStore* table = error_.is_ok() ? store_.find_table(operation_.table->id) : nullptr;
    visit_writes(write_set, [&](const RowWrite& write) {
      if (table != nullptr && write.table == table->get_id() && error_.is_ok()) {
        preserve_row(*table, write);
      }
    });
  }

  std::uint64_t preserve_dropped_table(const Catalog& next, std::uint64_t max_bytes) override {
    const TableStore* table = error_.is_ok() ? store_.find_table(operation_.table->id) : nullptr;
    if (table == nullptr || table->get_logical_bytes() + image_bytes_ > max_bytes ||
        !preserved_pages_.empty() || std::ranges::any_of(next.get_tables(), [&](const auto& entry) {
          return entry.second->id == table->get_id();
        })) {
      return 0;
    }
    const std::uint64_t table_bytes = table->get_logical_bytes() + image_bytes_;
    for (bool has_more_rows = true; has_more_rows && error_.is_ok();) {
      Buffer page;
      const Result<bool> result = read_stored_page(page, kPreservedPageBytes);
      has_more_rows = result.is_ok() && *result;
      preserved_bytes_ += preserved_pages_.emplace_back(page.get_view()).size();
      if (preserved_bytes_ > 2 * max_bytes + kPreservedPageBytes) {  // Of computed values.
        error_ = make_dropped_table_error();
      }
    }
    if (!error_.is_ok()) {
      set_error(error_);
    }
    return table_bytes;
  }

  [[nodiscard]] std::size_t get_image_bytes() const override {
    return error_.is_ok() ? image_bytes_ + preserved_bytes_ : 0;
  }

  [[nodiscard]] std::size_t get_program_bytes() const override { return program_bytes_; }

  void set_error(Status error) override {
    error_ = std::move(error);
    program_bytes_ = 0;
    bound_program_.reset();
    program_.reset();
    std::string().swap(parameters_);
    before_images_.clear();
    preserved_pages_.clear();
  }

  Result<bool> read_page(Buffer& output, std::size_t target_bytes) override {
    TESSDB_RETURN_IF_ERROR(error_);
    if (preserved_pages_.empty()) {
      return read_stored_page(output, target_bytes);
    }
    output.append(preserved_pages_.front());
    preserved_bytes_ -= preserved_pages_.front().size();
    preserved_pages_.pop_front();
    return !preserved_pages_.empty();
  }

 private:
  [[nodiscard]] Status make_dropped_table_error() const {
    return make_error(ErrorCode::kSchemaChanged,
                      "table '{}' was dropped or truncated during the scan",
                      operation_.table->schema.name);
  }

  Result<bool> read_stored_page(Buffer& output, std::size_t target_bytes) {
    const TableStore* table = store_.find_table(operation_.table->id);
    if (table == nullptr) {
      return make_dropped_table_error();
    }
    page_ = {0, static_cast<std::uint32_t>(operation_.returned_values.size())};
    values_.clear();
    examined_bytes_ = 0;
    target_bytes_ = std::clamp<std::size_t>(target_bytes, 1, kMaxPageBytes);
    examine_passed_images(*table);
    if (has_capacity()) {
      examine_stored_rows(*table);
      examine_passed_images(*table);
    }
    TESSDB_RETURN_IF_ERROR(error_);
    ResultCodec::append_result(output, page_, values_.get_view());
    return !cursor_.is_finished || !before_images_.empty();
  }

  struct BeforeImage {
    RowVersion version = 0;
    std::string body;  // Empty if the row was absent.
    // `body` has only the ColumnWrites that turn the stored row into the one of the snapshot.
    bool is_partial = false;
  };
  using ImageKey = std::pair<std::string, std::string>;  // The row's position and key.

  static ImageKey make_image_key(const TableStore& table, ByteView key) {
    return {table.get_index().get_position(key), std::string(key)};
  }

  static std::size_t get_image_size(const ImageKey& key, const BeforeImage& image) {
    return kBeforeImageOverhead + key.first.size() + key.second.size() + image.body.size();
  }

  template <typename Visitor>
  static void visit_column_writes(ByteView payload, const Visitor& visit) {
    for (Decoder decoder(payload); !decoder.get_remainder().empty();) {
      visit(decoder.read<ColumnWrite>());
    }
  }

  // Adds the stored values of the columns that the update `payload` is the first to overwrite.
  static void extend_image(const RowLayout& layout, const Row& row, ByteView payload,
                           BeforeImage& image) {
    std::bitset<UINT8_MAX + 1> saved_columns;
    visit_column_writes(image.body,
                        [&](const ColumnWrite& saved) { saved_columns.set(saved.column_index); });
    Buffer added;
    visit_column_writes(payload, [&](const ColumnWrite& write) {
      if (const std::uint8_t index = write.column_index;
          !saved_columns[index] && index < layout.get_column_count()) {
        encode(added, ColumnWrite{index, layout.read_column(row.get_body().data(), index)});
      }
    });
    image.body += added.get_view();
  }

  static void complete_image(const TableStore& table, ByteView key, BeforeImage& image) {
    if (!std::exchange(image.is_partial, false)) {
      return;
    }
    const Row* row = table.find_row(key);
    if (row == nullptr) {  // A write of the snapshot has erased it.
      image.body.clear();
      return;
    }
    const RowLayout& layout = table.get_table().layout;
    std::vector<ValueView> values(layout.get_column_count());
    layout.read_columns(row->get_body().data(), values);
    visit_column_writes(image.body, [&](const ColumnWrite& saved) {
      if (saved.column_index < values.size()) {
        values[saved.column_index] = saved.value;
      }
    });
    std::string body(layout.compute_body_size(values), '\0');
    layout.write_body(values, body.data());
    image.body = std::move(body);
  }

  void preserve_row(const TableStore& table, const RowWrite& write) {
    ImageKey image_key = make_image_key(table, write.key);
    auto entry = before_images_.find(image_key);
    if (entry == before_images_.end() ? cursor_.has_visited(image_key.first)
                                      : !entry->second.is_partial) {
      return;
    }
    const Row* row = table.find_row(write.key);
    if (entry == before_images_.end()) {
      entry = before_images_
                  .emplace(std::move(image_key),
                           row != nullptr ? BeforeImage{row->version, "", true} : BeforeImage{})
                  .first;
    } else {
      image_bytes_ -= get_image_size(entry->first, entry->second);
    }
    if (write.kind == WriteKind::kUpdate && row != nullptr) {
      extend_image(table.get_table().layout, *row, write.payload, entry->second);
    } else {
      complete_image(table, write.key, entry->second);
    }
    image_bytes_ += get_image_size(entry->first, entry->second);
    if (image_bytes_ > memory_limit_) {
      error_ = make_error(ErrorCode::kOutOfMemory,
                          "the before-images of the scan of '{}' exceed the limit of {} bytes",
                          operation_.table->schema.name, memory_limit_);
      before_images_.clear();
    }
  }

  [[nodiscard]] bool has_capacity() const {
    return error_.is_ok() && std::max(examined_bytes_, values_.size()) < target_bytes_;
  }

  void examine_stored_rows(const TableStore& table) {
    table.get_index().visit_rows(cursor_, [&](const Row& row) {
      examined_bytes_ += kBytesPerExaminedRow;
      if (before_images_.empty() ||
          !before_images_.contains(make_image_key(table, row.get_key()))) {
        examine_row(table, row.get_key(), row.get_body(), row.version);
      }
      return has_capacity();
    });
  }

  // An image hides its stored row until the cursor has passed it.
  void examine_passed_images(const TableStore& table) {
    while (has_capacity() && !before_images_.empty() &&
           cursor_.has_visited(before_images_.begin()->first.first)) {
      const auto entry = before_images_.extract(before_images_.begin());
      BeforeImage& image = entry.mapped();
      image_bytes_ -= get_image_size(entry.key(), image);
      complete_image(table, entry.key().second, image);
      examined_bytes_ += get_image_size(entry.key(), image);
      if (!image.body.empty()) {
        examine_row(table, entry.key().second, image.body, image.version);
      }
    }
  }

  // Uses the store's layout, because a row may have columns that were added after compilation.
  void examine_row(const TableStore& table, ByteView key, ByteView body, RowVersion version) {
    evaluator_.reset(&program_->expressions, bound_program_->get_parameters());
    EvaluationInputs& inputs = evaluator_.get_inputs();
    inputs.row = inputs.new_row = {&table.get_table().layout, body.data()};
    if (operation_.reads_version) {
      inputs.row_version = compute_visible_version(store_.get_cluster_id(), table.get_table(),
                                                   table.get_table().hash_key(key), version);
    }
    if (evaluator_.check_conditions(operation_)) {
      evaluator_.append_returned_values(operation_, values_, kMaxResultsSize);
      ++page_.row_count;
    }
    examined_bytes_ += evaluator_.get_step_count();
    if (evaluator_.has_failed()) {
      error_ = add_operation_context(evaluator_.get_error(), 0, operation_.table->schema.name);
    }
  }

  const RowStore& store_;
  std::shared_ptr<const CompiledProgram> program_;
  const CompiledOperation& operation_;  // Invalid after set_error.
  std::string parameters_;
  const std::size_t memory_limit_;
  std::unique_ptr<BoundProgram> bound_program_ = std::make_unique<BoundProgram>();
  std::size_t program_bytes_ = 0;
  Evaluator evaluator_;
  TableCursor cursor_;
  std::map<ImageKey, BeforeImage> before_images_;
  std::size_t image_bytes_ = 0;
  std::list<std::string> preserved_pages_;  // The remainder of a dropped table.
  std::size_t preserved_bytes_ = 0;
  Status error_;

  // The page under construction.
  ResultHeader page_;
  Buffer values_;
  std::size_t examined_bytes_ = 0;
  std::size_t target_bytes_ = 0;
};

}  // namespace

Result<std::unique_ptr<TableScan>> TableScan::create(const RowStore& store,
                                                     std::shared_ptr<const CompiledProgram> program,
                                                     ByteView parameters,
                                                     std::size_t memory_limit) {
  if (!program->is_scan) {
    return Status(ErrorCode::kInvalidArgument,
                  "the program of a scan must come from Program::scan");
  }
  TESSDB_RETURN_IF_ERROR(program->check_schema_version(store.get_catalog()));
  auto scan = std::make_unique<TableScanImpl>(store, std::move(program), parameters, memory_limit);
  TESSDB_RETURN_IF_ERROR(scan->bind_parameters());
  return std::unique_ptr<TableScan>(std::move(scan));
}

}  // namespace tessdb
