# Applications that are linked with the client library of the previous release. Its sources never
# change, so the compiler cache holds them after the first build.
set(CMAKE_EXPORT_COMPILE_COMMANDS OFF)
find_package(absl REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(spdlog REQUIRED)

set(directory ${CMAKE_CURRENT_BINARY_DIR}/previous_release)
file(ARCHIVE_EXTRACT INPUT ${PROJECT_SOURCE_DIR}/tests/fixtures/release_0.4.0_library.tar.xz
     DESTINATION ${directory})
add_library(previous_library SHARED)
foreach(component IN ITEMS client common config io engine/program protocol security)
  file(GLOB_RECURSE sources ${directory}/src/${component}/*.cpp)
  target_sources(previous_library PRIVATE ${sources})
  cmake_path(GET component FILENAME group)
  set_source_files_properties(${sources} PROPERTIES UNITY_GROUP ${group})
endforeach()
set_target_properties(previous_library PROPERTIES
  UNITY_BUILD_MODE GROUP OUTPUT_NAME tessdb VERSION 0.4.0 SOVERSION 0.4)
target_compile_options(previous_library PUBLIC -O0 -g0 -fno-lto)
target_include_directories(previous_library PUBLIC ${directory}/include PRIVATE ${directory}/src)
target_link_libraries(previous_library PRIVATE absl::strings OpenSSL::SSL spdlog::spdlog uring)

add_executable(previous_library_client_0.2.0 ../fixtures/release_0.2.0_client/main.cpp)
add_executable(previous_library_client_0.1.0 ../fixtures/release_0.1.0_client/main.cpp)
add_executable(previous_library_counters increment_counters.cpp)
add_executable(previous_library_epochs query_epochs.cpp)
foreach(program IN ITEMS client_0.1.0 client_0.2.0 counters epochs)
  target_link_libraries(previous_library_${program} PRIVATE previous_library)
endforeach()
