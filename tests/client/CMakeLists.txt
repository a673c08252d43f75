# The Python tests of this directory start the clusters and run these programs.
if(TESSDB_BUILD_TESTS)
  file(GLOB sources CONFIGURE_DEPENDS *_test.cpp)
  add_executable(client_cluster_test ${sources})
  target_compile_options(client_cluster_test PRIVATE -O0)
  target_link_libraries(client_cluster_test PRIVATE tessdb_client GTest::gmock_main)

  file(GLOB sources CONFIGURE_DEPENDS differential/*.cpp)
  add_executable(client_differential_test ${sources})
  target_link_libraries(client_differential_test PRIVATE tessdb_client GTest::gtest_main)
endif()
