#include "engine/transaction/program_registry.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

class ProgramRegistryTest : public testing::Test {
 protected:
  // Registers and compiles a program that no other ID has. Returns null if that is refused.
  InternedProgram* add_program(ProgramId id, int read_count) {
    while (std::ssize(program_.operations) < read_count) {
      program_.read("t", {0});
    }
    program_.operations.front().key = {id};
    const Endpoint client{kClientNodeId, 1};
    registry_.register_program(client, {id, {encode_to_string(program_)}});
    InternedProgram* interned = registry_.find_program(client, {.program_id = id});
    EXPECT_TRUE(interned == nullptr || registry_.compile(*interned, catalog_).is_ok());
    registry_.release_programs();
    return interned;
  }

  Program program_;
  ProgramRegistry registry_{1};
  Catalog catalog_ = *Catalog().apply_change(CreateTable{{"t", {{"id"}}, {"id"}}});
};

TEST_F(ProgramRegistryTest, FreesTheSchemasOfEarlierVersions) {
  const std::weak_ptr<const Table> table = catalog_.get_tables().at("t");
  add_program(1, 1);
  catalog_ = *catalog_.apply_change(AddColumn{"t", {"added"}});
  add_program(2, 1);
  EXPECT_TRUE(table.expired());
}

TEST_F(ProgramRegistryTest, LimitsRegistrationsAndTheirCompiledForms) {
  constexpr int kReadCount = 300;
  std::vector<InternedProgram*> programs;
  for (ProgramId id = 1; id <= 2000; ++id) {
    programs.push_back(add_program(id, kReadCount));
  }
  EXPECT_NE(programs.front(), nullptr);
  EXPECT_EQ(programs.back(), nullptr);
  const std::size_t compiled_count = std::ranges::count_if(
      programs,
      [](const InternedProgram* program) { return program != nullptr && program->compiled; });
  EXPECT_LT(compiled_count * kReadCount * sizeof(CompiledOperation), 32 * kMiB);
}

}  // namespace
}  // namespace tessdb
