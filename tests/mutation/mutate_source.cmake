# Writes SOURCE to OUTPUT, with each ORIGINAL replaced by REPLACEMENT.
file(READ ${SOURCE} content)
string(REPLACE "${ORIGINAL}" "${REPLACEMENT}" mutated "${content}")
if(mutated STREQUAL content)
  message(FATAL_ERROR "${SOURCE} lacks \"${ORIGINAL}\"; update tests/mutation/CMakeLists.txt")
endif()
file(WRITE ${OUTPUT} "${mutated}")
