# Programs that the tests in tests/e2e run against a server.
add_executable(library_driver library_driver.cc)
target_link_libraries(library_driver PRIVATE pagepool::pagepool pagepool_base)

add_executable(allocation_driver allocation_driver.cc)
target_link_libraries(allocation_driver PRIVATE pagepool::pagepool pagepool_base)

add_executable(sqlite_vfs_driver sqlite_vfs_driver.cc)
target_compile_options(sqlite_vfs_driver PRIVATE -O0)
target_link_libraries(sqlite_vfs_driver PRIVATE sqlite3 GTest::gtest)

# The library as other layout sources would build it.
add_library(pagepool_other_layout MODULE $<TARGET_OBJECTS:pagepool_library>
            ${PROJECT_SOURCE_DIR}/src/layout/fingerprint.cc)
target_compile_definitions(pagepool_other_layout PRIVATE PAGEPOOL_LAYOUT_SOURCE_HASH=0)
target_link_libraries(pagepool_other_layout PRIVATE pagepool_access)
pagepool_restrict_exports(pagepool_other_layout ${PROJECT_SOURCE_DIR}/src/library/exports.map)
