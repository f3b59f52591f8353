file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(pagepool ${sources})
# Nothing in this directory is on the request path, and optimizing CLI11 triples its compile time.
target_compile_options(pagepool PRIVATE -O0)
# Otherwise each forked process resolves the same symbols again, and copies the pages that hold them.
target_link_options(pagepool PRIVATE LINKER:-z,now)
target_link_libraries(pagepool PRIVATE pagepool_bench pagepool_client pagepool_fleet pagepool_offline
                      pagepool_supervisor)
