include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

# A project that embeds pagepool installs only what its own programs need at run time.
if(NOT PROJECT_IS_TOP_LEVEL)
  install(TARGETS pagepool_shared LIBRARY NAMELINK_SKIP)
  return()
endif()

install(TARGETS pagepool_shared EXPORT pagepool INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/pagepool TYPE INCLUDE)
install(FILES ${PROJECT_SOURCE_DIR}/LICENSE TYPE DOC RENAME copyright)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/pagepool)
install(EXPORT pagepool NAMESPACE pagepool:: FILE pagepoolConfig.cmake
        DESTINATION ${package_directory})
write_basic_package_version_file(pagepoolConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/pagepoolConfigVersion.cmake
        DESTINATION ${package_directory})

# Relative paths keep the file correct under `cmake --install --prefix`.
file(RELATIVE_PATH relative_include_directory
     ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(pagepool.pc.in pagepool.pc @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/pagepool.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

if(NOT PAGEPOOL_BUILD_SERVER)
  return()
endif()

install(TARGETS pagepool pagepool_sqlite LIBRARY DESTINATION ${CMAKE_INSTALL_LIBDIR})
install(FILES pagepool.1 DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)
install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md TYPE DOC)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs TYPE DOC)
install(FILES pagepool.conf prometheus/alerts.yml grafana/dashboard.json
        DESTINATION ${CMAKE_INSTALL_DATADIR}/pagepool)
# systemd searches lib/ on every architecture.
install(FILES systemd/pagepool.service DESTINATION lib/systemd/system)
install(FILES systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME pagepool.conf)

include(debian/package.cmake)
