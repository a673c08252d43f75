find_package(CLI11 REQUIRED)
tessdb_add_component(in_process DEPENDS tessdb_bench tessdb_node)

add_executable(transaction_benchmark main.cpp)
target_link_libraries(transaction_benchmark PRIVATE tessdb_in_process CLI11::CLI11
                      $<TARGET_NAME_IF_EXISTS:PkgConfig::jemalloc>)
if(TESSDB_BUILD_TESTS)
  add_test(NAME transaction_benchmark
           COMMAND transaction_benchmark --subscribers 4000 --transactions 1000)
endif()
