# client_shell.py runs this program.
if(TESSDB_BUILD_TESTS)
  add_executable(client_shell client_shell.cpp)
  target_compile_options(client_shell PRIVATE -O0)
  target_link_libraries(client_shell PRIVATE tessdb_client)
endif()
