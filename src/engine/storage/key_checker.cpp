#include "engine/storage/key_checker.h"

#include <absl/cleanup/cleanup.h>

#include "common/errors.h"
#include "engine/program/constraint_operations.h"
#include "engine/program/index_key.h"

namespace tessdb {
namespace {

// Another row can take such a key in the same transaction.
bool refers_to_unique_key(const TableLink& link) {
  return !std::ranges::is_permutation(link.parent_columns, link.parent->key_columns);
}

}  // namespace

std::optional<KeyChecker::Violation> KeyChecker::check_written_rows(const RowStore& store,
                                                                    ExecutionState& state,
                                                                    ExecutionOutput& output) {
  if (catalog_.get_fingerprint() != store.get_catalog().get_fingerprint()) {
    programs_.clear();
    catalog_ = store.get_catalog();
  }
  const absl::Cleanup release_scans = [this] { child_scans_.clear(); };
  store_ = &store;
  state_ = &state;
  output_ = &output;
  const Overlay& overlay = state.overlay;
  // For each written row, the operation of the program that has caused its write.
  std::vector<std::uint32_t> causes;
  for (const RowState& row : overlay.get_written_rows()) {
    causes.push_back(row.operation_index);
  }
  // An action adds writes, which invalidates references to the rows.
  for (std::size_t write_index = 0; write_index < overlay.get_write_log().size(); ++write_index) {
    const RowState row = overlay.get_written_rows()[overlay.get_write_log()[write_index]];
    const std::uint32_t cause = causes[row.overlay_index];
    if (Status status = apply_delete_actions(row); !status.is_ok()) {
      return Violation{std::move(status), cause};
    }
    causes.resize(overlay.get_written_rows().size(), cause);
  }
  for (const RowState& row : overlay.get_written_rows()) {
    if (Status status = check_row(row); !status.is_ok()) {
      return Violation{std::move(status), causes[row.overlay_index]};
    }
  }
  return std::nullopt;
}

Status KeyChecker::apply_delete_actions(const RowState& row) {
  if (row.get_image().is_present()) {
    return {};
  }
  for (const TableLink& link : catalog_.list_child_links(row.table->id)) {
    if (link.key.delete_action.empty() ||
        !load_changed_key(row.get_stored_image(), {}, link.parent_columns)) {
      continue;
    }
    if (refers_to_unique_key(link)) {
      TESSDB_ASSIGN_OR_RETURN(parent_count, access_link(link, Access::kParentRead));
      if (parent_count != 0U) {
        continue;
      }
    }
    TESSDB_RETURN_IF_ERROR(access_link(link, Access::kDeleteAction).get_status());
  }
  return {};
}

Status KeyChecker::check_row(const RowState& row) {
  const TableConstraints* constraints = catalog_.find_constraints(row.table->id);
  if (constraints == nullptr) {
    return {};
  }
  for (const TableLink& link : constraints->parent_links) {
    if (!load_changed_key(row.get_image(), row.get_stored_image(), link.child_columns)) {
      continue;
    }
    TESSDB_ASSIGN_OR_RETURN(parent_count, access_link(link, Access::kParentRead));
    if (parent_count == 0U) {
      return make_error(ErrorCode::kCheckViolation,
                        "the row violates foreign key '{}': table '{}' has no row with its key",
                        link.key.name, link.key.parent);
    }
  }
  for (const TableLink& link : constraints->child_links) {
    TESSDB_RETURN_IF_ERROR(check_removed_key(row, link));
  }
  for (const std::size_t& index_position : constraints->partial_keys) {
    TESSDB_RETURN_IF_ERROR(check_partial_key(row, index_position));
  }
  return {};
}

Status KeyChecker::check_removed_key(const RowState& row, const TableLink& link) {
  if (!load_changed_key(row.get_stored_image(), row.get_image(), link.parent_columns)) {
    return {};
  }
  if (refers_to_unique_key(link)) {
    TESSDB_ASSIGN_OR_RETURN(parent_count, access_link(link, Access::kParentRead));
    if (parent_count != 0U) {
      return {};
    }
  } else if (!link.key.delete_action.empty()) {
    return {};
  }
  TESSDB_ASSIGN_OR_RETURN(child_count, access_link(link, Access::kChildRead));
  return child_count > 0U
             ? make_error(ErrorCode::kCheckViolation,
                          "the write violates foreign key '{}': a row of table '{}' refers to the "
                          "removed key of table '{}'",
                          link.key.name, link.child->schema.name, link.key.parent)
             : Status();
}

Status KeyChecker::check_partial_key(const RowState& row, const std::size_t& index_position) {
  const Table& table = *row.table;
  const Index& index = table.indexes[index_position];
  Buffer& entry = state_->key;
  if (!encode_index_entry(table, &index, row.get_image(), row.key, entry) ||
      (encode_index_entry(table, &index, row.get_stored_image(), row.key, stored_entry_) &&
       entry.get_view() == stored_entry_.get_view()) ||
      !load_changed_key(row.get_image(), {}, index.columns)) {
    return {};
  }
  TESSDB_ASSIGN_OR_RETURN(row_count, run_access(&index_position, Access::kDuplicateRead, [&] {
                            return make_duplicate_read(table, index_position);
                          }));
  return row_count > 1U ? make_error(ErrorCode::kDuplicateKey,
                                     "a row with this key of the unique index '{}' already exists",
                                     table.schema.indexes[index_position].name)
                        : Status();
}

bool KeyChecker::load_changed_key(const RowImage& row, const RowImage& other,
                                  const std::vector<std::uint16_t>& columns) {
  parameters_.clear();
  bool has_changed = false;
  for (const std::uint16_t column_index : columns) {
    const ValueView value = row.get_column(column_index);
    if (value.is_null()) {
      return false;
    }
    has_changed |= value != other.get_column(column_index);
    encode(parameters_, value);
  }
  return has_changed;
}

Result<std::optional<std::uint32_t>> KeyChecker::access_link(const TableLink& link, Access access) {
  const Result<std::optional<std::uint32_t>> row_count =
      access == Access::kParentRead
          ? run_access(&link, access, [&] { return make_parent_read(link); })
          : access_children(link, access);
  if (row_count.is_ok()) {
    return *row_count;
  }
  return make_error(row_count.get_code(), "foreign key '{}' of table '{}': {}", link.key.name,
                    link.child->schema.name, row_count.get_status().get_message());
}

Result<std::optional<std::uint32_t>> KeyChecker::access_children(const TableLink& link,
                                                                 Access access) {
  const auto make_operation = [&] {
    return access == Access::kChildRead ? make_child_read(link) : make_delete_action(link);
  };
  const auto [entry, is_new] = child_scans_.try_emplace(&link);
  ChildScan& scan = entry->second;
  if (is_new) {
    scan.is_shared = can_share_child_scan(link);
  }
  if (!scan.is_shared) {
    return run_access(&link, access, make_operation);
  }
  const std::string key(parameters_.get_view());
  TESSDB_RETURN_IF_ERROR(is_new ? scan_children(link, scan) : Status());
  bool is_complete = scan.is_complete;
  std::uint32_t total_count = 0;
  for (auto row = std::lower_bound(scan.rows.begin(), scan.rows.end(),
                                   std::pair(ByteView(key), ByteView()));
       row != scan.rows.end() && row->first == key; ++row) {
    parameters_.clear();
    parameters_.append(key);
    parameters_.append(row->second);
    TESSDB_ASSIGN_OR_RETURN(row_count, run_access(&link, access, [&] {
                              return restrict_to_child(make_operation(), link);
                            }));
    is_complete &= row_count.has_value();
    total_count += row_count.value_or(0);
    if (access == Access::kChildRead && row_count != 0U) {
      break;
    }
  }
  return is_complete ? std::optional(total_count) : std::nullopt;
}

Status KeyChecker::scan_children(const TableLink& link, ChildScan& scan) {
  parameters_.clear();
  TESSDB_ASSIGN_OR_RETURN(
      row_count, run_access(&link, Access::kChildScan, [&] { return make_child_scan(link); }));
  scan.is_complete = row_count.has_value();
  const ValueView* value = result_.values;
  const auto encode_values = [&](std::size_t count) {
    parameters_.clear();
    for (; count > 0; --count) {
      encode(parameters_, *value++);
    }
    return state_->evaluator.get_arena().copy_bytes(parameters_.get_view());
  };
  for (std::uint32_t index = 0; index < row_count.value_or(0); ++index) {
    const ByteView key = encode_values(link.child_columns.size());
    scan.rows.emplace_back(key, encode_values(link.child->key_columns.size()));
  }
  std::ranges::sort(scan.rows);
  return {};
}

Result<std::optional<std::uint32_t>> KeyChecker::run_access(
    const void* constraint, Access access, absl::FunctionRef<Operation()> make_operation) {
  std::shared_ptr<const CompiledProgram>& program = programs_[{constraint, access}];
  if (!program) {
    TESSDB_ASSIGN_OR_RETURN(compiled, compile_constraint_operation(make_operation(), catalog_));
    program = std::move(compiled);
  }
  TESSDB_RETURN_IF_ERROR(bound_program_.bind_without_routes(*program, parameters_.get_view()));
  ExecutionState& state = *state_;
  Evaluator& evaluator = state.evaluator;
  // The operation leaves no trace in the results of the program.
  result_ = {};
  const std::span<ResultValues> program_results = std::exchange(state.results, {&result_, 1});
  const EvaluationInputs program_inputs = std::exchange(
      evaluator.get_inputs(), {&program->expressions, bound_program_.get_parameters()});
  const std::size_t results_size = output_->results.size();
  const std::optional<PartitionId> home_partition = output_->home_partition;
  state.valid_key_mask = 0;
  run_operation(*store_, bound_program_, 0, state, *output_);
  output_->home_partition = home_partition;
  output_->results.truncate(results_size);
  evaluator.get_inputs() = program_inputs;
  state.results = program_results;

  const bool lacks_rows = !state.locator.get_missing_accesses().empty();
  if (evaluator.has_failed() && (evaluator.has_work_limit_error() || !lacks_rows)) {
    return evaluator.get_error();
  }
  evaluator.clear_error();  // The later keys may name further rows.
  return lacks_rows ? std::nullopt : std::optional(result_.row_count);
}

}  // namespace tessdb
