pagepool_add_module(supervisor pagepool_store pagepool_locks pagepool_recovery
                    pagepool_replication pagepool_server pagepool_wal)
pagepool_grant_views(supervisor SUPERVISOR FILE_MONITOR)
# It includes a kernel header that conflicts with <sched.h>.
set_source_files_properties(scheduling.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)

include(GNUInstallDirs)
file(RELATIVE_PATH library_directory ${CMAKE_INSTALL_FULL_BINDIR} ${CMAKE_INSTALL_FULL_LIBDIR})
set(library_definitions PAGEPOOL_RELATIVE_LIBRARY_DIRECTORY="${library_directory}"
    PAGEPOOL_LIBRARY_NAME="libpagepool.so.${PROJECT_VERSION_MAJOR}")
set_source_files_properties(installed_library.cc PROPERTIES COMPILE_DEFINITIONS
                            "${library_definitions}")
