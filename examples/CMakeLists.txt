# Builds as part of the source tree, or by itself against an installed tessdb.
cmake_minimum_required(VERSION 3.25)
project(tessdb_examples LANGUAGES CXX)

if(PROJECT_IS_TOP_LEVEL)
  find_package(tessdb REQUIRED)
endif()

foreach(example reserve_credit update_session)
  add_executable(${example} ${example}.cpp)
  target_link_libraries(${example} PRIVATE tessdb::client)
endforeach()

find_package(PostgreSQL)
if(PostgreSQL_FOUND)
  add_executable(feed_billing feed_billing.cpp)
  target_link_libraries(feed_billing PRIVATE tessdb::client PostgreSQL::PostgreSQL)
endif()
