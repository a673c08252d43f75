#pragma once

// A statement or a call of a routine as one request, which cannot conflict. The program covers the
// usual executions. In any other it aborts, and the gateway executes the statements one by one.
//
// Its expressions have two kinds of leaves. A parameter is an argument or an input, which the
// gateway computes before the request. A column is a result of an operation.

#include <map>
#include <set>

#include "gateway/planner/plan.h"
#include "tessdb/transaction.h"

namespace tessdb::gateway {

// A condition under which the program does not apply.
struct Bailout {
  std::string reason;
  const void* bound_key = nullptr;  // If not null, a larger ProgramCache::bounds may remove it.
  bool needs_dry_run = false;       // An error undoes writes, so a dry run can tell the outcome.
};

struct SingleProgram {
  struct ResultLeaf {
    std::uint32_t operation = 0;
    std::uint32_t row = 0;
    std::optional<std::uint32_t> value{};  // Absent for the row count.
  };

  // What the gateway does with the results, if `guard` is true.
  struct Effect {
    enum class Kind : std::uint8_t {
      kRow,
      kRaise,  // `values` has each ErrorField.
      kCheck,  // Evaluates `values`, which can fail only if the program has written nothing.
    };

    Kind kind = Kind::kRow;
    ExpressionPointer guard;
    ExpressionList values;
    std::string_view severity{};
  };

  // A write whose primary or unique key is known before the request.
  struct KnownKey {
    const TableOperation* write = nullptr;
    ExpressionList values;
  };

  // What the general path would do in place of an operation, if `guard` is true.
  struct StepSource {
    enum class Kind : std::uint8_t { kStep, kReturn, kUnknown };

    Kind kind = Kind::kStep;
    ExpressionPointer guard;
    std::uint32_t operation = 0;
    const TableOperation* plan = nullptr;
    TemplatePointer source{};
    ExpressionList arguments{};  // Of `source`.
    bool locks_rows = false;
  };

  PreparedTransaction transaction;
  std::size_t operation_count = 0;
  // The arguments are followed by a parameter that is true in a dry run, and by the inputs.
  std::size_t argument_count = 0;
  ExpressionList inputs;
  std::vector<std::uint32_t> sent_parameters;  // Those that the request has.
  std::vector<std::pair<ExpressionPointer, Bailout>> input_bailouts;
  std::map<std::uint32_t, Bailout> operation_bailouts;
  // For these operations, a violated constraint is the error of the whole statement. Those of the
  // second set may follow a duplicate value of a unique key, which the cluster would report later.
  std::set<std::uint32_t> unhandled_writes;
  std::set<std::uint32_t> writes_after_unique_entries;
  std::vector<ResultLeaf> results;
  std::vector<std::uint32_t> used_results;   // In `effects`, `row_count` and `has_lasting_write`.
  std::vector<std::uint32_t> block_results;  // Those and the ones in `step_sources`.
  std::vector<Effect> effects;
  ExpressionPointer row_count;
  ExpressionPointer has_lasting_write;  // True unless an error has undone every write.
  std::vector<KnownKey> known_keys;
  std::vector<StepSource> step_sources;
  std::vector<SqlTablePointer> tables;
  std::vector<std::shared_ptr<const Plan>> plans;  // Of the statements of routines.
  std::vector<const Plan*> restricted_plans;       // Those that write or lock.
  std::vector<RoutinePointer> routines;            // Those that it has inlined.
  bool has_write = false;
};

// The program of one plan or routine, for one time zone.
struct ProgramCache {
  absl::TimeZone zone;
  std::optional<SchemaVersion> version{};          // Absent if it must be compiled.
  std::shared_ptr<const SingleProgram> program{};  // Null if there is none, because of `obstacle`.
  std::string obstacle{};
  // The most rows, elements or iterations that the program handles at each place, if not the
  // default.
  std::map<const void*, std::uint32_t> bounds{};
  bool can_grow = true;
  // Since the last execution without one, in autocommit mode and within a block.
  std::uint32_t bailout_count = 0;
  std::uint32_t block_bailout_count = 0;
};

inline constexpr std::uint32_t kInitialRowBound = 4;
inline constexpr std::uint32_t kMaxRowBound = 32;

}  // namespace tessdb::gateway
