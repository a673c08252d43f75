# Builds as part of the source tree, or by itself against an installed tessdb.
cmake_minimum_required(VERSION 3.25)
project(tessdb_examples LANGUAGES CXX)

if(PROJECT_IS_TOP_LEVEL)
  find_package(tessdb REQUIRED)
endif()

add_executable(reserve_credit reserve_credit.cpp)
target_link_libraries(reserve_credit PRIVATE tessdb::client)
