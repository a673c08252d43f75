# Profile-guided optimization, which scripts/build.sh drives. See journal/profile_guided_build.md.
set(TESSDB_PROFILE "" CACHE STRING "Empty, generate or use")
if(TESSDB_PROFILE STREQUAL "generate")
  add_compile_options(-fprofile-generate)
  add_link_options(-fprofile-generate LINKER:-u,__gcov_dump)
elseif(TESSDB_PROFILE STREQUAL "use")
  # Threads race on the counters. Code that has changed, or that did not run, is optimized as usual.
  add_compile_options(-fprofile-use -fprofile-correction -fprofile-partial-training
                      -Wno-missing-profile -Wno-coverage-mismatch)
  # By default, the code of the last 1% of the time is optimized for size, which includes the rarer
  # transaction types.
  add_link_options(-fprofile-use -fprofile-partial-training --param=hot-bb-count-ws-permille=999)
endif()
# Inline `rep` instructions and vectorized struct copies are slower. See journal/execution_cost.md.
if(TESSDB_PROFILE AND CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  add_compile_options(-mstringop-strategy=libcall -fno-tree-slp-vectorize -fno-plt)
endif()
