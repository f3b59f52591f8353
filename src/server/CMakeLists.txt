pagepool_add_module(server pagepool_access pagepool_protocol pagepool_resize pagepool_writeback)
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
target_sources(pagepool_server PRIVATE ${sources})
