file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(pagepool ${sources})
# Nothing in this directory is on the request path, and optimizing CLI11 triples its compile time.
target_compile_options(pagepool PRIVATE -O0)
target_link_libraries(pagepool PRIVATE pagepool_server)
target_link_libraries(pagepool PRIVATE pagepool_client)
target_link_libraries(pagepool PRIVATE pagepool_fleet)
target_link_libraries(pagepool PRIVATE pagepool_writeback)
target_link_libraries(pagepool PRIVATE pagepool_bench)
