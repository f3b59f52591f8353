pagepool_add_module(supervisor pagepool_checkpoint pagepool_recovery pagepool_replication
                    pagepool_server pagepool_wal)
pagepool_grant_views(supervisor SUPERVISOR FILE_MONITOR)
# It includes a kernel header that conflicts with <sched.h>.
set_source_files_properties(scheduling.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
