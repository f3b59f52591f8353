find_package(Boost 1.74 REQUIRED)
pagepool_add_module(server pagepool_access pagepool_client pagepool_resize pagepool_writeback
                    Boost::headers)
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
target_sources(pagepool_server PRIVATE ${sources})
# It includes a kernel header that conflicts with <sched.h>.
set_source_files_properties(supervisor/scheduling.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
