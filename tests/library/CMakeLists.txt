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

add_library(release_0_5_0_extension MODULE release_0_5_0_extension.cc)
set_target_properties(release_0_5_0_extension PROPERTIES PREFIX "")
target_include_directories(release_0_5_0_extension PRIVATE ${PROJECT_SOURCE_DIR}/src
                           ${PROJECT_SOURCE_DIR}/include)
