#include "gateway/planner/single_program.h"

#include "engine/program/expression_rewriting.h"
#include "gateway/planner/plan.h"

namespace tessdb::gateway {
namespace {

// Each use of a value repeats its expression.
constexpr std::size_t kMaxValueNodeCount = 512;
constexpr std::size_t kMaxOperationsPerProgram = 32;

bool has_single_row(const TableOperation& operation) {
  const AccessPath& access = operation.access;
  return (access.kind == KeyKind::kPrimary || access.kind == KeyKind::kUnique) &&
         !access.has_several_keys() && !operation.target.table->has_partly_padded_keys() &&
         (!operation.conflict ||
          (operation.finders.empty() && !operation.conflict->existing_row_read));
}

// Returns std::nullopt if the query can have several rows, or needs the gateway to find or check
// them.
std::optional<std::size_t> count_operations(const Query& query) {
  if (query.output.is_grouped || query.output.limit || query.output.offset ||
      query.inserted_rows.size() > 1 || (query.write && !has_single_row(*query.write))) {
    return std::nullopt;
  }
  if (query.write && query.write->has_gateway_checks()) {
    return std::nullopt;
  }
  std::size_t count = query.write ? 1 : 0;
  for (const Source& source : query.sources) {
    if (source.read
            ? !has_single_row(*source.read) || (source.is_outer && !source.join_filter.empty())
            : source.is_outer) {
      return std::nullopt;
    }
    count += source.read ? 1 : 0;
  }
  return count;
}

// An empty expression stands for true.
Expression conjoin(const Expression& left, const Expression& right) {
  return left.is_empty() ? right : right.is_empty() ? left : left && right;
}

// Follows the executor, with expressions in place of the values of its row.
class ProgramBuilder {
 public:
  std::optional<SingleProgram> build_program(const Plan& plan) && {
    for (const Query& query : plan.queries) {
      add_query(query);
    }
    const QueryResult& result = results_.back();
    program_.evaluate(result.values);
    program_.operations.back().guard = result.presence;
    if (!is_possible_) {
      return std::nullopt;
    }
    // A request must have no parameter beyond the last one that its program uses.
    std::size_t parameter_count = 0;
    for (Operation& operation : program_.operations) {
      rewrite_nodes(operation, [&](const ExpressionNode& node) {
        if (node.opcode == Opcode::kParameter) {
          parameter_count = std::max<std::size_t>(parameter_count, node.index + 1);
        }
      });
    }
    return SingleProgram{program_, parameters_.build_template(), parameter_count,
                         std::move(known_keys_)};
  }

 private:
  struct QueryResult {
    std::vector<Expression> values;
    Expression presence;  // True if there is a row.
  };

  struct Write {
    const SqlTable* table = nullptr;
    KeySelector key;
    Expression presence;
  };

  void add_query(const Query& query) {
    row_.assign(query.row_width, std::nullopt);
    presence_ = {};
    add_filter(query.filter);
    for (const Source& source : query.sources) {
      if (source.read) {
        const Expression has_row = add_operation(*source.read, source.is_outer);
        presence_ = source.is_outer ? presence_ : has_row;
        if (query.write && source.read->target.source == query.write->target.source) {
          record_known_key(*source.read);
        }
      } else {
        const QueryResult& result = results_[source.query_index];
        std::ranges::copy(result.values, row_.begin() + static_cast<std::ptrdiff_t>(source.offset));
        presence_ = conjoin(presence_, result.presence);
      }
      add_filter(source.join_filter);
      add_filter(source.filter);
    }
    if (query.write) {
      add_write(*query.write, query.inserted_rows);
    }
    QueryResult& result = results_.emplace_back(QueryResult{{}, presence_});
    for (const ExpressionPointer& value :
         std::span(query.output.values).first(query.output.columns.size())) {
      result.values.push_back(lower_value(value));
    }
  }

  void add_filter(const ExpressionList& predicates) {
    for (const ExpressionPointer& predicate : predicates) {
      presence_ = limit_size(conjoin(presence_, coalesce(lower_value(predicate), false)));
    }
  }

  void add_write(const TableOperation& write, const std::vector<ExpressionList>& inserted_rows) {
    const Table& table = write.target.get_definition();
    for (const ExpressionList& values : inserted_rows) {
      for (std::size_t index = 0; index < values.size(); ++index) {
        row_[write.variable_offset + index] = lower_value(values[index]);
      }
      for (const std::uint16_t index : table.key_columns) {
        row_[write.target.offset + index] = row_[write.variable_offset + index];
      }
    }
    presence_ = add_operation(write);
    writes_.push_back({write.target.table.get(), program_.operations.back().key, presence_});
    record_known_key(write);
  }

  // `write` is the last operation, which writes its row or finds the row for a write.
  void record_known_key(const TableOperation& write) {
    const KeySelector& key = program_.operations.back().key;
    SingleProgram::KnownKey known_key{&write};
    for (const Expression& value : key.values) {
      if (const ExpressionNode& root = value.get_nodes().back();
          root.opcode == Opcode::kParameter) {
        known_key.parameter_indexes.push_back(root.index);
      }
    }
    if (known_key.parameter_indexes.size() == key.values.size()) {
      known_keys_.push_back(std::move(known_key));
    }
  }

  // Returns the condition that the operation has a row.
  Expression add_operation(const TableOperation& plan, bool is_outer = false) {
    const bool is_unique_key = plan.access.kind == KeyKind::kUnique;
    for (const KeyColumn& column : plan.access.key_columns) {
      row_[(is_unique_key ? plan.variable_offset : plan.target.offset) + column.column_index] =
          lower_value(column.values[0]);
    }
    Operation operation =
        bind_template(plan.conflict ? *plan.conflict->operation : *plan.operation);
    operation.guard = presence_;
    exclude_written_rows(*plan.target.table, operation.key);
    program_.operations.push_back(std::move(operation));
    const OperationBuilder added(program_, program_.operations.size() - 1);
    for (std::size_t index = 0; index < plan.result_indexes.size(); ++index) {
      // A later write of the same row is routed best by the key that found it.
      if (is_outer || is_unique_key || !is_exact_key_column(plan, plan.result_indexes[index])) {
        row_[plan.result_indexes[index]] = added.get_result(index);
      }
    }
    return added.get_row_count() > 0;
  }

  static bool is_exact_key_column(const TableOperation& plan, std::size_t row_index) {
    return std::ranges::any_of(plan.access.key_columns, [&](const KeyColumn& column) {
      const SqlType type = plan.target.table->columns[column.column_index].type;
      return plan.target.offset + column.column_index == row_index &&
             (type.is_integer() || type.get_category() == TypeCategory::kString);
    });
  }

  Operation bind_template(const OperationTemplate& source) {
    std::vector<Expression> arguments;
    for (const OperationTemplate::Argument& argument : source.arguments) {
      is_possible_ &= !argument.branch || argument.value->operands.empty();
      arguments.push_back(lower_value(argument.value));
    }
    Operation operation = source.operation;
    visit_expressions(operation, [&](Expression& expression) {
      std::vector<ExpressionNode> nodes;
      for (const ExpressionNode& node : expression.get_nodes()) {
        if (node.opcode == Opcode::kParameter) {
          std::ranges::copy(arguments[node.index].get_nodes(), std::back_inserter(nodes));
        } else {
          nodes.push_back(node);
        }
      }
      expression = nodes.empty() ? Expression() : limit_size(Expression(std::move(nodes)));
    });
    return operation;
  }

  // In SQL, all queries of a statement see the rows as they were before it.
  void exclude_written_rows(const SqlTable& table, const KeySelector& key) {
    for (const Write& write : writes_) {
      if (write.table != &table) {
        continue;
      }
      if (write.key.kind != KeyKind::kPrimary || key.kind != KeyKind::kPrimary) {
        is_possible_ = false;
        return;
      }
      Expression is_other_row = false;
      for (std::size_t index = 0; index < key.values.size(); ++index) {
        is_other_row = is_other_row || is_distinct(key.values[index], write.key.values[index]);
      }
      program_.evaluate({}).only_if(conjoin(presence_, write.presence)).abort_unless(is_other_row);
    }
  }

  Expression lower_value(const ExpressionPointer& value) {
    if (value->sources != 0 && !value->is_pushable(value->sources)) {
      is_possible_ = false;
    }
    if (!is_possible_ || value->node_count > kMaxValueNodeCount) {
      is_possible_ = false;
      return std::nullopt;
    }
    return limit_size(parameters_.lower_with_bindings(value, row_));
  }

  Expression limit_size(Expression value) {
    is_possible_ &= value.get_nodes().size() <= kMaxValueNodeCount;
    return is_possible_ ? std::move(value) : std::nullopt;
  }

  Program program_;
  TemplateBuilder parameters_{0, OperationKind::kRead, ""};
  std::vector<QueryResult> results_;
  std::vector<Write> writes_;
  std::vector<SingleProgram::KnownKey> known_keys_;
  bool is_possible_ = true;
  // Of the current query.
  std::vector<Expression> row_;
  Expression presence_;
};

}  // namespace

std::optional<SingleProgram> build_single_program(const Plan& plan) {
  std::size_t operation_count = 0;
  for (const Query& query : plan.queries) {
    const std::optional<std::size_t> count = count_operations(query);
    if (!count) {
      return std::nullopt;
    }
    operation_count += *count;
  }
  if (operation_count < 2 || operation_count > kMaxOperationsPerProgram) {
    return std::nullopt;
  }
  return ProgramBuilder().build_program(plan);
}

}  // namespace tessdb::gateway
