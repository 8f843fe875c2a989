# Installs the program with its man page, completion, units and examples, and defines the Debian
# package. See scripts/build_package.sh.
include(GNUInstallDirs)

# This directory is added before the one that defines the target.
cmake_language(DEFER DIRECTORY ${PROJECT_SOURCE_DIR} CALL install TARGETS haul)
install(FILES haul.bash DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions RENAME haul)
install(DIRECTORY monitoring examples DESTINATION ${CMAKE_INSTALL_DATADIR}/haul
        PATTERN "*_test.yml" EXCLUDE)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ TYPE DOC)
install(FILES debian/copyright ${PROJECT_SOURCE_DIR}/CHANGELOG.md TYPE DOC)
# Debian requires its own format, compressed.
execute_process(COMMAND gzip -9n INPUT_FILE ${CMAKE_CURRENT_SOURCE_DIR}/debian/changelog
                OUTPUT_FILE ${CMAKE_CURRENT_BINARY_DIR}/changelog.gz COMMAND_ERROR_IS_FATAL ANY)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS debian/changelog)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/changelog.gz TYPE DOC)

# The man page is the output of --help, and the units name the prefix, so both are generated during
# the installation. They are written to their destination, which concurrent installations do not share.
install(CODE "
  set(root \"\$ENV{DESTDIR}\${CMAKE_INSTALL_PREFIX}\")
  file(MAKE_DIRECTORY \"\${root}/${CMAKE_INSTALL_MANDIR}/man1\")
  execute_process(COMMAND \"${CMAKE_CURRENT_SOURCE_DIR}/generate_man_page.sh\"
                          ${CMAKE_CROSSCOMPILING_EMULATOR} \"$<TARGET_FILE:haul>\"
                  COMMAND gzip -9n OUTPUT_FILE \"\${root}/${CMAKE_INSTALL_MANDIR}/man1/haul.1.gz\"
                  COMMAND_ERROR_IS_FATAL ANY)
  list(APPEND CMAKE_INSTALL_MANIFEST_FILES \"\${CMAKE_INSTALL_PREFIX}/${CMAKE_INSTALL_MANDIR}/man1/haul.1.gz\")
  set(haul_program \"\${CMAKE_INSTALL_PREFIX}/${CMAKE_INSTALL_BINDIR}/haul\")
  foreach(unit haul-server.service haul-agent.service)
    configure_file(\"${CMAKE_CURRENT_SOURCE_DIR}/systemd/\${unit}.in\"
                   \"\${root}/lib/systemd/system/\${unit}\" @ONLY NO_SOURCE_PERMISSIONS)
    list(APPEND CMAKE_INSTALL_MANIFEST_FILES \"\${CMAKE_INSTALL_PREFIX}/lib/systemd/system/\${unit}\")
  endforeach()")
install(FILES systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME haul.conf)
install(FILES systemd/tmpfiles.conf DESTINATION lib/tmpfiles.d RENAME haul.conf)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The haul authors <haul@example.org>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "durable file uploads over Multipath TCP")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "The ingest server, the truck agent, the operator commands and the C++ library.\nUploads use every link of a vehicle at once and resume after any failure.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, init-system-helpers (>= 1.60)")
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA
    ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm
    ${CMAKE_CURRENT_SOURCE_DIR}/debian/postrm ${CMAKE_CURRENT_SOURCE_DIR}/debian/triggers)
set(CPACK_STRIP_FILES ON)
if(CMAKE_CROSSCOMPILING)
  # dpkg-shlibdeps needs installed libraries, so scripts/cross_build.sh supplies the list.
  set(CPACK_DEBIAN_PACKAGE_ARCHITECTURE arm64)
  string(APPEND CPACK_DEBIAN_PACKAGE_DEPENDS ", ${HAUL_LIBRARY_PACKAGES}")
else()
  set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
endif()
include(CPack)
