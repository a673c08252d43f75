#include "client/optimistic_statement.h"

#include <algorithm>

#include "common/errors.h"
#include "storage/expression_rewriting.h"

namespace tessdb {
namespace {

// Returns null unless `expression` is a literal or a parameter.
ValueView get_constant(const Expression& expression, const OptimisticStatement& statement) {
  const std::vector<ExpressionNode>& nodes = expression.get_nodes();
  if (nodes.size() == 1 && nodes[0].opcode == Opcode::kParameter) {
    return statement.parameters[nodes[0].index];
  }
  return nodes.size() == 1 && nodes[0].opcode == Opcode::kLiteral ? nodes[0].value.get_view()
                                                                  : ValueView();
}

// The rows that one operation may touch.
struct RowRange {
  std::string_view table;
  std::vector<ValueView> key_prefix;  // Null stands for any value.
};

RowRange get_row_range(const Operation& operation, const OptimisticStatement& statement) {
  RowRange range{operation.table, {}};
  if (operation.key.kind != KeyKind::kUnique) {
    for (const Expression& value : operation.key.values) {
      range.key_prefix.push_back(get_constant(value, statement));
    }
  }
  return range;
}

bool can_overlap(const RowRange& left, const RowRange& right) {
  for (std::size_t index = 0; index < std::min(left.key_prefix.size(), right.key_prefix.size());
       ++index) {
    // Values of different types, and doubles with different bits, can denote the same key.
    const ValueType type = left.key_prefix[index].get_type();
    if (type == right.key_prefix[index].get_type() && type != ValueType::kDouble &&
        left.key_prefix[index] != right.key_prefix[index]) {
      return false;
    }
  }
  return left.table == right.table;
}

void add_read_ranges(const OptimisticStatement& statement, const Catalog& catalog,
                     std::vector<RowRange>& ranges) {
  for (const Operation& operation : statement.program.operations) {
    ranges.push_back(get_row_range(operation, statement));
    if (operation.kind == OperationKind::kRead || operation.kind == OperationKind::kErase) {
      continue;
    }
    // Whether a write violates a unique key depends on all rows.
    const Result<const Table*> table = catalog.find_table(operation.table);
    if (!table.is_ok() || !(*table)->unique_keys.empty()) {
      ranges.back().key_prefix.clear();
    }
  }
}

bool can_write_any(const OptimisticStatement& statement, const std::vector<RowRange>& ranges) {
  return std::ranges::any_of(statement.program.operations, [&](const Operation& operation) {
    return operation.kind != OperationKind::kRead &&
           std::ranges::any_of(ranges,
                               std::bind_front(can_overlap, get_row_range(operation, statement)));
  });
}

}  // namespace

Result<OptimisticStatement> OptimisticStatement::create(const PreparedTransaction& transaction,
                                                        Parameters parameters) {
  std::optional<Program> program = decode<Program>(transaction.get_encoding());
  if (!program) {
    return Status(ErrorCode::kInvalidArgument, "the program is malformed or exceeds a limit");
  }
  std::size_t expected_count = 0;
  for (Operation& operation : program->operations) {
    rewrite_nodes(operation, [&](const ExpressionNode& node) {
      if (node.opcode == Opcode::kParameter) {
        expected_count = std::max(expected_count, std::size_t{node.index} + 1);
      }
    });
  }
  if (parameters.size() != expected_count) {
    return make_error(ErrorCode::kInvalidArgument, "the parameter count is {}; expected {}",
                      parameters.size(), expected_count);
  }
  OptimisticStatement statement{std::move(*program), {}};
  for (std::size_t index = 0; index < parameters.size(); ++index) {
    statement.parameters.emplace_back(parameters[index]);
  }
  return statement;
}

bool OptimisticStatement::has_write() const {
  return std::ranges::any_of(program.operations, [](const Operation& operation) {
    return operation.kind != OperationKind::kRead;
  });
}

bool OptimisticStatement::has_only_known_tables(const Catalog& catalog) const {
  return std::ranges::all_of(program.operations, [&](const Operation& operation) {
    return catalog.get_tables().contains(operation.table);
  });
}

void OptimisticStatement::append(const OptimisticStatement& other) {
  const std::uint32_t operation_offset = program.operations.size();
  const std::uint32_t parameter_offset = parameters.size();
  for (const Operation& operation : other.program.operations) {
    rewrite_nodes(program.operations.emplace_back(operation), [&](ExpressionNode& node) {
      if (node.opcode == Opcode::kParameter) {
        node.index += parameter_offset;
      } else if (node.opcode == Opcode::kResult || node.opcode == Opcode::kResultRowCount) {
        node.index += operation_offset;
      }
    });
  }
  if (!program.home_operation && other.program.home_operation) {
    program.home_operation = operation_offset + *other.program.home_operation;
  }
  parameters.insert(parameters.end(), other.parameters.begin(), other.parameters.end());
}

void OptimisticStatement::replace_parameters_with_literals() {
  for (Operation& operation : program.operations) {
    rewrite_nodes(operation, [this](ExpressionNode& node) {
      if (node.opcode == Opcode::kParameter) {
        node = {Opcode::kLiteral, 0, parameters[node.index]};
      }
    });
  }
  parameters.clear();
}

OptimisticStatement combine_dependencies(std::span<const OptimisticStatement> buffered,
                                         const OptimisticStatement& next, const Catalog& catalog) {
  std::vector<RowRange> read_ranges;
  add_read_ranges(next, catalog, read_ranges);
  std::vector<const OptimisticStatement*> dependencies;
  for (auto statement = buffered.rbegin(); statement != buffered.rend(); ++statement) {
    if (can_write_any(*statement, read_ranges)) {
      dependencies.push_back(&*statement);
      add_read_ranges(*statement, catalog, read_ranges);
    }
  }
  OptimisticStatement combined;
  for (auto statement = dependencies.rbegin(); statement != dependencies.rend(); ++statement) {
    combined.append(**statement);
  }
  return combined;
}

}  // namespace tessdb
