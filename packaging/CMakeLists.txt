# Rules for `cmake --install` and for the Debian package (`cmake --build ... --target deb`).
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

# The client library is shared, so that applications need none of its dependencies' headers.
# It has every object of the components that implement public headers, and what those use.
add_library(tessdb_shared_client SHARED
  $<TARGET_OBJECTS:tessdb_client> $<TARGET_OBJECTS:tessdb_program> $<TARGET_OBJECTS:tessdb_common>)
target_link_libraries(tessdb_shared_client PRIVATE tessdb_client)
target_link_options(tessdb_shared_client PRIVATE LINKER:-Bsymbolic-functions LINKER:--as-needed)
target_compile_features(tessdb_shared_client INTERFACE cxx_std_20)
# Before version 1, each minor version may change the binary interface.
set_target_properties(tessdb_shared_client PROPERTIES
  OUTPUT_NAME tessdb
  EXPORT_NAME client
  VERSION ${PROJECT_VERSION}
  SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})

# Building the program builds everything that is installed.
add_dependencies(tessdb tessdb_shared_client)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/tessdb)
install(TARGETS tessdb)
install(TARGETS tessdb_shared_client EXPORT tessdb-config
        INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/tessdb TYPE INCLUDE)
install(EXPORT tessdb-config NAMESPACE tessdb:: DESTINATION ${package_directory})
write_basic_package_version_file(tessdb-config-version.cmake COMPATIBILITY SameMinorVersion)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/tessdb-config-version.cmake
        DESTINATION ${package_directory})

install(DIRECTORY systemd/ DESTINATION lib/systemd/system)
install(FILES prometheus/alerts.yml DESTINATION ${CMAKE_INSTALL_DATADIR}/tessdb)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs ${PROJECT_SOURCE_DIR}/examples TYPE DOC)
install(FILES copyright ${PROJECT_SOURCE_DIR}/CHANGELOG.md TYPE DOC)
install(FILES lintian-overrides DESTINATION ${CMAKE_INSTALL_DATADIR}/lintian/overrides
        RENAME tessdb)

# Debian requires these two files to be compressed, without a name or time in the header.
set(CPACK_PACKAGE_CONTACT "The tessdb developers <maintainers@tessdb.invalid>")
string(TIMESTAMP changelog_date "%a, %d %b %Y 00:00:00 +0000" UTC)
configure_file(changelog.in changelog @ONLY)
configure_file(tessdb.1 tessdb.1 COPYONLY)
execute_process(COMMAND gzip -9 --no-name --keep --force changelog tessdb.1
                WORKING_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR} COMMAND_ERROR_IS_FATAL ANY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/changelog.gz TYPE DOC)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/tessdb.1.gz DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "shared-nothing, in-memory database cluster")
set(CPACK_PACKAGE_DESCRIPTION "Contains the server, its commands and the C++ client library.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, tzdata")
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA debian/*)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)

# Unlike CPack's own `package` target, this one does not build the tests.
add_custom_target(deb COMMAND ${CMAKE_CPACK_COMMAND} WORKING_DIRECTORY ${PROJECT_BINARY_DIR})
add_dependencies(deb tessdb)
