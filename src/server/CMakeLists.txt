find_package(Boost 1.74 REQUIRED)
pagepool_add_module(server pagepool_access pagepool_client pagepool_resize Boost::headers)
