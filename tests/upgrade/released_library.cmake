# Applications that are linked with the client library of an earlier release. Its sources never
# change, so the compiler cache holds them after the first build.
set(CMAKE_EXPORT_COMPILE_COMMANDS OFF)
set(CMAKE_INTERPROCEDURAL_OPTIMIZATION OFF)
find_package(absl REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(spdlog REQUIRED)

# Defines the library of `release` from the directories ARGN, and its programs
# library_RELEASE_counters and library_RELEASE_client_*.
function(tessdb_add_released_library release)
  set(library library_${release})
  set(directory ${CMAKE_CURRENT_BINARY_DIR}/release_${release})
  file(ARCHIVE_EXTRACT INPUT ${PROJECT_SOURCE_DIR}/tests/fixtures/release_${release}_library.tar.xz
       DESTINATION ${directory})
  add_library(${library} STATIC)
  foreach(component IN LISTS ARGN)
    file(GLOB_RECURSE sources ${directory}/src/${component}/*.cpp)
    target_sources(${library} PRIVATE ${sources})
    cmake_path(GET component FILENAME group)
    set_source_files_properties(${sources} PROPERTIES UNITY_GROUP ${group})
  endforeach()
  set_target_properties(${library} PROPERTIES UNITY_BUILD_MODE GROUP)
  target_compile_options(${library} PUBLIC -O0 -g0 -fno-lto)
  target_include_directories(${library} PUBLIC ${directory}/include PRIVATE ${directory}/src)
  target_link_libraries(${library} PRIVATE absl::strings OpenSSL::SSL spdlog::spdlog cares uring)

  add_executable(${library}_client_0.2.0 ../fixtures/release_0.2.0_client/main.cpp)
  add_executable(${library}_client_0.1.0 ../fixtures/release_0.1.0_client/main.cpp)
  add_executable(${library}_counters increment_counters.cpp)
  foreach(program IN ITEMS client_0.1.0 client_0.2.0 counters)
    target_link_libraries(${library}_${program} PRIVATE ${library})
  endforeach()
endfunction()

tessdb_add_released_library(0.2.0 client common config io program protocol security)
tessdb_add_released_library(0.3.0 client common config io engine/program protocol security)
