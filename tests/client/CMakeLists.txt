# test_client.py starts the clusters and runs this program.
if(TESSDB_BUILD_TESTS)
  file(GLOB sources CONFIGURE_DEPENDS *_test.cpp)
  add_executable(client_cluster_test ${sources})
  target_compile_options(client_cluster_test PRIVATE -O0)
  target_link_libraries(client_cluster_test PRIVATE tessdb_client GTest::gmock_main)
endif()
