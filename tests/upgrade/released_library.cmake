# Applications that are linked with the client library of release 0.2.0, which speaks protocol
# version 2. Its sources never change, so the compiler cache holds them after the first build.
set(CMAKE_EXPORT_COMPILE_COMMANDS OFF)
set(CMAKE_INTERPROCEDURAL_OPTIMIZATION OFF)
find_package(absl REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(spdlog REQUIRED)

set(directory ${CMAKE_CURRENT_BINARY_DIR}/release_0.2.0)
file(ARCHIVE_EXTRACT INPUT ${PROJECT_SOURCE_DIR}/tests/fixtures/release_0.2.0_library.tar.xz
     DESTINATION ${directory})
add_library(released_library STATIC)
foreach(component IN ITEMS client common config io program protocol security)
  file(GLOB_RECURSE sources ${directory}/src/${component}/*.cpp)
  target_sources(released_library PRIVATE ${sources})
  set_source_files_properties(${sources} PROPERTIES UNITY_GROUP ${component})
endforeach()
set_target_properties(released_library PROPERTIES UNITY_BUILD_MODE GROUP)
target_compile_options(released_library PUBLIC -O0 -g0 -fno-lto)
target_include_directories(released_library PUBLIC ${directory}/include PRIVATE ${directory}/src)
target_link_libraries(released_library PRIVATE absl::strings OpenSSL::SSL spdlog::spdlog cares uring)

add_executable(released_library_client_0.2.0 ../fixtures/release_0.2.0_client/main.cpp)
add_executable(released_library_client_0.1.0 ../fixtures/release_0.1.0_client/main.cpp)
add_executable(released_library_counters increment_counters.cpp)
foreach(program IN ITEMS client_0.1.0 client_0.2.0 counters)
  target_link_libraries(released_library_${program} PRIVATE released_library)
endforeach()
