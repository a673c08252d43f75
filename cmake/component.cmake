# Debug information is 85% of each test program, and CI keeps those of four presets.
set(test_link_options LINKER:--compress-debug-sections=zlib)

# Defines the targets of the component in the current directory:
#   tessdb_NAME   static library of every source that is not listed below
#   NAME_test     one GoogleTest program of all *_test.cpp files
#   one program for each *_benchmark.cpp and each *_fuzz.cpp file
# main.cpp is left to the caller. For TEST_SHARDS and SLOWEST_TESTS, see tessdb_add_sharded_test.
# SIMULATED_TESTS gives the tests the label `simulation`: they start no thread and read no clock,
# so they can run at any speed.
function(tessdb_add_component name)
  cmake_parse_arguments(ARG "SIMULATED_TESTS" "TEST_SHARDS" "DEPENDS;TEST_DEPENDS;SLOWEST_TESTS" ${ARGN})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  foreach(kind test benchmark fuzz)
    set(${kind}_sources ${sources})
    list(FILTER ${kind}_sources INCLUDE REGEX "_${kind}\\.cpp$")
  endforeach()
  list(FILTER sources EXCLUDE REGEX "(_test|_benchmark|_fuzz|/main)\\.cpp$")

  add_library(tessdb_${name} STATIC ${sources})
  target_include_directories(tessdb_${name} PUBLIC
    $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(tessdb_${name} PUBLIC ${ARG_DEPENDS})

  if(TESSDB_BUILD_TESTS AND test_sources)
    add_executable(${name}_test ${test_sources})
    # Optimizing test bodies costs more compile time than it saves in run time.
    target_compile_options(${name}_test PRIVATE -O0)
    target_link_options(${name}_test PRIVATE ${test_link_options})
    target_link_libraries(${name}_test PRIVATE tessdb_${name} ${ARG_TEST_DEPENDS} GTest::gmock_main)
    if(NOT ARG_TEST_SHARDS)
      add_test(NAME ${name}_test COMMAND ${name}_test WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
    else()
      tessdb_add_sharded_test(${name}_test ${ARG_TEST_SHARDS} ${ARG_SLOWEST_TESTS})
    endif()
    if(ARG_SIMULATED_TESTS)
      get_directory_property(tests TESTS)
      set_tests_properties(${tests} PROPERTIES LABELS simulation)
    endif()
  endif()
  if(TESSDB_BUILD_TESTS AND NOT CMAKE_CXX_FLAGS MATCHES "-fsanitize")
    tessdb_add_programs("${benchmark_sources}" tessdb_${name} ${ARG_TEST_DEPENDS}
                        benchmark::benchmark_main)
  endif()
  if(TESSDB_BUILD_FUZZERS)
    tessdb_add_programs("${fuzz_sources}" tessdb_${name} ${ARG_TEST_DEPENDS} -fsanitize=fuzzer)
  endif()
endfunction()

# Defines `shard_count` tests, each of which runs a share of the GoogleTest program `program`. Shards
# take tests in turn, so with an even count, the odd shards hold every second test. Each further argument
# is a GoogleTest pattern whose tests leave the shards and form a test of their own, which starts first.
function(tessdb_add_sharded_test program shard_count)
  foreach(pattern IN LISTS ARGN)
    string(REGEX REPLACE "[*./]" "" suffix ${pattern})
    add_test(NAME ${program}_${suffix} COMMAND ${program} --gtest_filter=${pattern}
             WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
    set_tests_properties(${program}_${suffix} PROPERTIES COST 300)
  endforeach()
  list(JOIN ARGN ":" excluded_patterns)
  math(EXPR last_index "${shard_count} - 1")
  foreach(index RANGE ${last_index})
    add_test(NAME ${program}_${index} COMMAND ${program} --gtest_filter=*-${excluded_patterns}
             WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
    set_tests_properties(${program}_${index} PROPERTIES COST 100
      ENVIRONMENT "GTEST_TOTAL_SHARDS=${shard_count};GTEST_SHARD_INDEX=${index}")
  endforeach()
endfunction()

# Defines one program for each of `sources`, linked with the remaining arguments.
function(tessdb_add_programs sources)
  foreach(source IN LISTS sources)
    cmake_path(GET source STEM program)
    add_executable(${program} ${source})
    target_link_options(${program} PRIVATE ${test_link_options})
    target_link_libraries(${program} PRIVATE ${ARGN})
  endforeach()
endfunction()
