#include "gateway/routine/routine_reach.h"

#include "gateway/routine/token_reader.h"
#include "gateway/sql_error.h"

namespace tessdb::gateway {
namespace {

class ReachFinder {
 public:
  explicit ReachFinder(const SchemaCache& schema) : schema_(schema) {}

  void add_routine(const Routine& routine) {
    add_names(routine.standard_body ? std::string(routine.tree->get_sql()) : routine.source);
  }

  RoutineReach follow_names() && {
    while (!pending_names_.empty()) {
      follow_name(pending_names_.extract(pending_names_.begin()).value());
      // Only a write runs triggers and foreign keys.
      for (; reach_.has_side_effect && !tables_.empty(); tables_.pop_back()) {
        follow_write(*tables_.back());
      }
    }
    return std::move(reach_);
  }

 private:
  void add_name(const std::string& name) {
    if (seen_names_.insert(name).second) {
      pending_names_.insert(name);
    }
  }

  void add_names(std::string text) {
    for (TokenReader reader(std::move(text)); !reader.is_at_end();) {
      reach_.has_side_effect |= reader.is_at_any({"insert", "update", "delete", "nextval", "setval",
                                                  "set_config", "notice", "warning", "info"});
      reach_.changes_setting |= reader.is_at("set_config");
      if (!reader.is_at_name()) {
        reader.read_token();
        continue;
      }
      const std::string name = reader.read_name();
      // Neither a type nor the field of a record is an access.
      if (!reader.is_at("%") || reader.peek_token(1) != "rowtype") {
        add_name(name);
      }
      if ((name == "new" || name == "old") && reader.consume_token(".")) {
        reader.read_token();
      }
    }
  }

  void follow_name(const std::string& name) {
    if (const std::string* definition = schema_.find_view(name)) {
      add_names(*definition);
    }
    try {
      for (const RoutinePointer& routine : schema_.find_routines(name)) {
        add_routine(*routine);
      }
    } catch (const SqlError&) {
      reach_.has_side_effect = true;  // Only a call reports an invalid definition.
    }
    if (const auto table = schema_.get_tables().find(name); table != schema_.get_tables().end()) {
      reach_.table_names.insert(name);
      tables_.push_back(table->second);
    }
  }

  void follow_write(const SqlTable& table) {
    for (const std::string& definition : table.triggers) {
      add_names(definition);
    }
    for (const ForeignKey& key : table.foreign_keys) {
      add_name(key.parent);
    }
    for (const std::string& child : table.child_tables) {
      add_name(child);
    }
  }

  const SchemaCache& schema_;
  RoutineReach reach_;
  std::set<std::string> seen_names_;
  std::set<std::string> pending_names_;
  std::vector<SqlTablePointer> tables_;  // Whose writes have not been followed.
};

}  // namespace

RoutineReach find_routine_reach(const std::set<RoutinePointer>& routines,
                                const SchemaCache& schema) {
  ReachFinder finder(schema);
  for (const RoutinePointer& routine : routines) {
    finder.add_routine(*routine);
  }
  return std::move(finder).follow_names();
}

}  // namespace tessdb::gateway
