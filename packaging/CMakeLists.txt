# Installs the programs with the library, man page, completion, units and examples, and defines the
# Debian packages. See scripts/build_package.sh.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

write_basic_package_version_file(haulConfigVersion.cmake COMPATIBILITY SameMajorVersion)
file(RELATIVE_PATH relative_include_directory ${CMAKE_INSTALL_FULL_LIBDIR}
     ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(haul.pc.in haul.pc @ONLY)
file(CREATE_LINK haul-truck ${CMAKE_CURRENT_BINARY_DIR}/haul SYMBOLIC)
# Debian requires its own format, compressed.
execute_process(COMMAND gzip -9n INPUT_FILE ${CMAKE_CURRENT_SOURCE_DIR}/debian/changelog
                OUTPUT_FILE ${CMAKE_CURRENT_BINARY_DIR}/changelog.gz COMMAND_ERROR_IS_FATAL ANY)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS debian/changelog)

# Installs what both packages have. `package` names the program and the component; further arguments
# go to each install().
function(install_package package units)
  set(component COMPONENT ${package} ${ARGN})
  install(TARGETS ${package} ${component})
  install(FILES haul.bash DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions
          RENAME haul ${component})
  install(FILES debian/copyright ${PROJECT_SOURCE_DIR}/CHANGELOG.md
                ${CMAKE_CURRENT_BINARY_DIR}/changelog.gz
          DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/${package} ${component})
  install(FILES examples/agent.toml DESTINATION ${CMAKE_INSTALL_DATADIR}/haul/examples ${component})
  install(FILES systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME haul.conf ${component})
  install(FILES systemd/tmpfiles.conf DESTINATION lib/tmpfiles.d RENAME haul.conf ${component})

  set(cmake_directory ${CMAKE_INSTALL_LIBDIR}/cmake/haul)
  install(TARGETS haul_shared EXPORT ${package} ${component})
  install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/haul TYPE INCLUDE ${component})
  install(EXPORT ${package} NAMESPACE haul:: FILE ${package}-targets.cmake
          DESTINATION ${cmake_directory} ${component})
  file(CONFIGURE OUTPUT ${package}-files/haulConfig.cmake
       CONTENT [[include("${CMAKE_CURRENT_LIST_DIR}/@package@-targets.cmake")]] @ONLY)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${package}-files/haulConfig.cmake
                ${CMAKE_CURRENT_BINARY_DIR}/haulConfigVersion.cmake
          DESTINATION ${cmake_directory} ${component})
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/haul.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig
          ${component})

  # The man page is the output of --help, and the units name the prefix, so both are generated
  # during the installation, in their destination, which concurrent installations do not share.
  install(CODE "
    set(root \"\$ENV{DESTDIR}\${CMAKE_INSTALL_PREFIX}\")
    set(man_page ${CMAKE_INSTALL_MANDIR}/man1/haul.1.gz)
    file(MAKE_DIRECTORY \"\${root}/${CMAKE_INSTALL_MANDIR}/man1\")
    execute_process(COMMAND \"${CMAKE_CURRENT_SOURCE_DIR}/generate_man_page.sh\"
                            ${CMAKE_CROSSCOMPILING_EMULATOR} \"$<TARGET_FILE:${package}>\"
                    COMMAND gzip -9n OUTPUT_FILE \"\${root}/\${man_page}\" COMMAND_ERROR_IS_FATAL ANY)
    list(APPEND CMAKE_INSTALL_MANIFEST_FILES \"\${CMAKE_INSTALL_PREFIX}/\${man_page}\")
    set(haul_program \"\${CMAKE_INSTALL_PREFIX}/${CMAKE_INSTALL_BINDIR}/haul\")
    foreach(unit ${units})
      configure_file(\"${CMAKE_CURRENT_SOURCE_DIR}/systemd/\${unit}.in\"
                     \"\${root}/lib/systemd/system/\${unit}\" @ONLY NO_SOURCE_PERMISSIONS)
      list(APPEND CMAKE_INSTALL_MANIFEST_FILES \"\${CMAKE_INSTALL_PREFIX}/lib/systemd/system/\${unit}\")
    endforeach()" ${component})
endfunction()

install_package(haul "haul-server.service;haul-agent.service")
install(DIRECTORY monitoring examples DESTINATION ${CMAKE_INSTALL_DATADIR}/haul COMPONENT haul
        PATTERN "*_test.yml" EXCLUDE)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ TYPE DOC COMPONENT haul)

install_package(haul-truck haul-agent.service EXCLUDE_FROM_ALL)
# With this link, the commands of the manual and of the unit are the same for both packages.
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/haul TYPE BIN COMPONENT haul-truck EXCLUDE_FROM_ALL)

# Each package is complete by itself, and replaces the other.
macro(describe_package package other_package description)
  string(TOUPPER CPACK_DEBIAN_${package}_PACKAGE prefix)
  set(${prefix}_NAME ${package})
  set(${prefix}_CONFLICTS ${other_package})
  set(${prefix}_REPLACES ${other_package})
  set(${prefix}_DEPENDS "adduser, init-system-helpers (>= 1.60)")
  if(CMAKE_CROSSCOMPILING)
    # dpkg-shlibdeps needs installed libraries, so scripts/cross_build.sh supplies the list.
    string(APPEND ${prefix}_DEPENDS ", ${${package}_LIBRARY_PACKAGES}")
  endif()
  set(${prefix}_CONTROL_EXTRA postinst prerm postrm triggers)
  list(TRANSFORM ${prefix}_CONTROL_EXTRA PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/debian/)
  string(TOUPPER CPACK_DEBIAN_${package}_DESCRIPTION description_variable)
  set(${description_variable} "${description}")
endmacro()

describe_package(haul haul-truck
                 "The ingest server, the truck agent, the operator commands and the library.")
# The server loads it with dlopen(), which dpkg-shlibdeps cannot see.
string(APPEND CPACK_DEBIAN_HAUL_PACKAGE_DEPENDS ", libmimalloc2.0")
describe_package(haul-truck haul "The truck agent, the send command and the library.")

set(CPACK_GENERATOR DEB)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_COMPONENTS_ALL haul haul-truck)
set(CPACK_PACKAGE_CONTACT "The haul authors <haul@example.org>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "durable file uploads over Multipath TCP")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_STRIP_FILES ON)
if(CMAKE_CROSSCOMPILING)
  set(CPACK_DEBIAN_PACKAGE_ARCHITECTURE arm64)
else()
  set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
endif()
include(CPack)
