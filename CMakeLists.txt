cmake_minimum_required(VERSION 3.25)
project(tessdb VERSION 0.5.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)
# In a unity build, GCC mistakes each source file for a header.
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>)
# Objects do not depend on the location of the source tree, so clones share a compiler cache.
# ccache passes include directories as paths relative to build/PRESET.
add_compile_options(-fmacro-prefix-map=${PROJECT_SOURCE_DIR}/= -fmacro-prefix-map=../../=)

# Static libraries are not installed, so thin archives can refer to their objects instead of copying them.
set(CMAKE_CXX_ARCHIVE_CREATE "<CMAKE_AR> qc --thin <TARGET> <LINK_FLAGS> <OBJECTS>")
set(CMAKE_CXX_ARCHIVE_APPEND "<CMAKE_AR> q --thin <TARGET> <LINK_FLAGS> <OBJECTS>")

# The installed shared library links the same objects as the program, with the same inlining.
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_VISIBILITY_INLINES_HIDDEN ON)
add_compile_options(-fno-semantic-interposition)

# GCC's default clears and copies a struct of about 100 bytes with a `rep` instruction, whose start-up
# costs a multi-partition transaction 4% of its time (journal/handoff_cost.md).
option(TESSDB_TUNE_GCC "Use tuning options of GCC that clang-tidy does not accept" ON)
if(TESSDB_TUNE_GCC AND CMAKE_CXX_COMPILER_ID STREQUAL "GNU" AND CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64"
   AND CMAKE_BUILD_TYPE STREQUAL "Release")
  add_compile_options(-mmemset-strategy=vector_loop:256:noalign,libcall:-1:noalign
                      -mmemcpy-strategy=vector_loop:256:noalign,libcall:-1:noalign)
endif()

option(TESSDB_BUILD_TESTS "Build the unit tests and microbenchmarks" ON)
option(TESSDB_BUILD_FUZZERS "Build the libFuzzer targets (requires clang)" OFF)

include(cmake/component.cmake)
include(cmake/profile.cmake)
find_package(PkgConfig REQUIRED)
if(TESSDB_BUILD_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  find_package(benchmark REQUIRED)
  # The tests that run many seeds of the simulator each use a quarter of the cores.
  include(ProcessorCount)
  ProcessorCount(core_count)
  math(EXPR seed_job_count "${core_count} / 4")
  if(seed_job_count LESS 2)
    set(seed_job_count 2)
  endif()
endif()

file(GLOB component_lists CONFIGURE_DEPENDS
     src/*/CMakeLists.txt src/*/*/CMakeLists.txt examples/CMakeLists.txt tests/*/CMakeLists.txt)
foreach(component_list IN LISTS component_lists)
  cmake_path(GET component_list PARENT_PATH component_directory)
  add_subdirectory(${component_directory})
endforeach()
add_subdirectory(packaging)
