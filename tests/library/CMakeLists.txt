# Programs that the tests in tests/e2e run against a server.
add_executable(library_driver library_driver.cc)
target_link_libraries(library_driver PRIVATE pagepool::pagepool pagepool_base)

add_executable(allocation_driver allocation_driver.cc)
target_link_libraries(allocation_driver PRIVATE pagepool::pagepool pagepool_base)

add_executable(release_0_1_0_driver release_0_1_0/driver.c)
target_link_libraries(release_0_1_0_driver PRIVATE pagepool::pagepool)

add_executable(sqlite_vfs_driver sqlite_vfs_driver.cc)
target_compile_options(sqlite_vfs_driver PRIVATE -O0)
target_link_libraries(sqlite_vfs_driver PRIVATE sqlite3 GTest::gtest)

add_library(optional_lock_epochs MODULE optional_lock_epochs.cc $<TARGET_OBJECTS:pagepool_sqlite>)
set_target_properties(optional_lock_epochs PROPERTIES PREFIX "")
target_link_libraries(optional_lock_epochs PRIVATE pagepool_library)
target_link_options(optional_lock_epochs PRIVATE LINKER:--wrap=pagepool_get_info
                    LINKER:--wrap=pagepool_get_lock_epoch,--wrap=pagepool_set_lock_epoch)
pagepool_restrict_exports(optional_lock_epochs
                          ${PROJECT_SOURCE_DIR}/integrations/sqlite/exports.map)
