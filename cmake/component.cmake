# Defines the targets of the component in the current directory:
#   tessdb_NAME   static library of every source that is not listed below
#   NAME_test     one GoogleTest program of all *_test.cpp files
#   one program for each *_benchmark.cpp and each *_fuzz.cpp file
# main.cpp is left to the caller.
function(tessdb_add_component name)
  cmake_parse_arguments(ARG "" "" "DEPENDS;TEST_DEPENDS" ${ARGN})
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
    target_link_libraries(${name}_test PRIVATE tessdb_${name} ${ARG_TEST_DEPENDS} GTest::gmock_main)
    add_test(NAME ${name}_test COMMAND ${name}_test WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  endif()
  if(TESSDB_BUILD_TESTS)
    tessdb_add_programs("${benchmark_sources}" tessdb_${name} ${ARG_TEST_DEPENDS}
                        benchmark::benchmark_main)
  endif()
  if(TESSDB_BUILD_FUZZERS)
    tessdb_add_programs("${fuzz_sources}" tessdb_${name} ${ARG_TEST_DEPENDS} -fsanitize=fuzzer)
  endif()
endfunction()

# Defines one program for each of `sources`, linked with the remaining arguments.
function(tessdb_add_programs sources)
  foreach(source IN LISTS sources)
    cmake_path(GET source STEM program)
    add_executable(${program} ${source})
    target_link_libraries(${program} PRIVATE ${ARGN})
  endforeach()
endfunction()
