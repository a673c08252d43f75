# The server of the following release, for the tests of rolling upgrades. Its definition of
# get_supported_versions takes precedence over the one in the static library.
if(NOT TESSDB_BUILD_TESTS)
  return()
endif()

set_source_files_properties(${PROJECT_SOURCE_DIR}/src/protocol/supported_versions.cpp
  TARGET_DIRECTORY tessdb_protocol PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
add_executable(tessdb_next_version next_version.cpp $<TARGET_OBJECTS:tessdb>)
get_target_property(server_libraries tessdb LINK_LIBRARIES)
target_link_libraries(tessdb_next_version PRIVATE ${server_libraries})

if(NOT CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  include(released_library.cmake)
endif()
