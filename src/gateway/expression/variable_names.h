#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace tessdb::gateway {

// The names of a routine's variables. Each variable is a parameter of the routine's statements.
struct VariableNames {
  // What a name denotes that belongs to both a column and a variable.
  enum class Conflict : std::uint8_t { kError, kUseColumn, kUseVariable };

  // The number of a declaration, from 1. It stands for the names that are visible after it.
  using Scope = std::uint32_t;

  struct Declaration {
    std::string label;  // Of its block, or the name of the routine.
    std::string name;
    std::uint32_t slot = 0;
    Scope previous = 0;
  };

  // With an empty `label`, finds the innermost variable of any block.
  [[nodiscard]] std::optional<std::uint32_t> find_slot(Scope scope, std::string_view label,
                                                       std::string_view name) const {
    for (; scope != 0; scope = declarations[scope - 1].previous) {
      const Declaration& declaration = declarations[scope - 1];
      if (declaration.name == name && (label.empty() || declaration.label == label)) {
        return declaration.slot;
      }
    }
    return std::nullopt;
  }

  std::vector<Declaration> declarations;
  std::size_t numbered_count = 0;  // The first slots are also $1, $2 and so on.
  Conflict conflict = Conflict::kError;
};

}  // namespace tessdb::gateway
