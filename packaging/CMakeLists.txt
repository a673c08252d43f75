# Rules for `cmake --install` and for the Debian packages (`cmake --build ... --target deb`).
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

# Each component is the Debian package of that name. The library's name has its binary interface, so
# that releases install side by side.
set(library_package libtessdb${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})
set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME tessdb)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/tessdb)
install(TARGETS tessdb_shared_client EXPORT tessdb-config
        LIBRARY COMPONENT ${library_package} NAMELINK_COMPONENT libtessdb-dev
        INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/tessdb TYPE INCLUDE COMPONENT libtessdb-dev)
install(EXPORT tessdb-config NAMESPACE tessdb:: DESTINATION ${package_directory}
        COMPONENT libtessdb-dev)
write_basic_package_version_file(tessdb-config-version.cmake COMPATIBILITY SameMinorVersion)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/tessdb-config-version.cmake
        DESTINATION ${package_directory} COMPONENT libtessdb-dev)

install(TARGETS tessdb)
install(DIRECTORY systemd/ DESTINATION lib/systemd/system)
install(FILES prometheus/alerts.yml DESTINATION ${CMAKE_INSTALL_DATADIR}/tessdb)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs ${PROJECT_SOURCE_DIR}/examples TYPE DOC)
install(FILES ${PROJECT_SOURCE_DIR}/CHANGELOG.md TYPE DOC)

# Debian requires these two files to be compressed, without a name or time in the header.
set(CPACK_PACKAGE_CONTACT "The tessdb developers <maintainers@tessdb.invalid>")
string(TIMESTAMP changelog_date "%a, %d %b %Y 00:00:00 +0000" UTC)
configure_file(changelog.in changelog @ONLY)
configure_file(tessdb.1 tessdb.1 COPYONLY)
execute_process(COMMAND gzip -9 --no-name --keep --force changelog tessdb.1
                WORKING_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR} COMMAND_ERROR_IS_FATAL ANY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/tessdb.1.gz DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)

# Defines the Debian package of the component `name`. The other keywords are its control fields.
function(tessdb_add_package name)
  set(fields SECTION DEPENDS SUGGESTS BREAKS REPLACES)
  cmake_parse_arguments(ARG "" "DESCRIPTION;${fields}" "CONTROL_EXTRA" ${ARGN})
  string(TOUPPER CPACK_DEBIAN_${name} prefix)
  set(${prefix}_PACKAGE_NAME ${name} PARENT_SCOPE)
  set(${prefix}_DESCRIPTION ${ARG_DESCRIPTION} PARENT_SCOPE)
  foreach(field IN LISTS fields ITEMS CONTROL_EXTRA)
    if(ARG_${field})
      set(${prefix}_PACKAGE_${field} "${ARG_${field}}" PARENT_SCOPE)
    endif()
  endforeach()
  install(FILES copyright ${CMAKE_CURRENT_BINARY_DIR}/changelog.gz
          DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/${name} COMPONENT ${name})
  install(FILES lintian-overrides DESTINATION ${CMAKE_INSTALL_DATADIR}/lintian/overrides
          RENAME ${name} COMPONENT ${name})
endfunction()

foreach(script IN ITEMS preinst postinst prerm postrm)
  configure_file(debian/${script} ${script} @ONLY)
  list(APPEND maintainer_scripts ${CMAKE_CURRENT_BINARY_DIR}/${script})
endforeach()
tessdb_add_package(tessdb
  DESCRIPTION "Contains the server, the SQL gateway, the commands and the manual."
  SECTION database
  DEPENDS "adduser, tzdata"
  SUGGESTS libtessdb-dev
  CONTROL_EXTRA ${maintainer_scripts})
foreach(script IN ITEMS postinst postrm)
  configure_file(debian/library_script library/${script} COPYONLY)
  list(APPEND library_scripts ${CMAKE_CURRENT_BINARY_DIR}/library/${script})
endforeach()
tessdb_add_package(${library_package}
  DESCRIPTION "Contains the C++ client library, which applications need at run time."
  SECTION libs
  CONTROL_EXTRA ${library_scripts} ${CMAKE_CURRENT_SOURCE_DIR}/debian/triggers)
tessdb_add_package(libtessdb-dev
  DESCRIPTION "Contains the headers and the CMake files of the C++ client library."
  SECTION libdevel
  DEPENDS "${library_package} (= ${PROJECT_VERSION})"
  BREAKS "tessdb (<< 0.5.0)"
  REPLACES "tessdb (<< 0.5.0)")

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "shared-nothing, in-memory database cluster")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SOURCE tessdb)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS_POLICY ">=")
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)

# Unlike CPack's own `package` target, this one does not build the tests.
add_custom_target(deb COMMAND ${CMAKE_CPACK_COMMAND} WORKING_DIRECTORY ${PROJECT_BINARY_DIR})
add_dependencies(deb tessdb)
