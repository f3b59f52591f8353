find_package(Boost 1.74 REQUIRED)
pagepool_add_module(replication pagepool_checkpoint pagepool_client pagepool_pacing
                    pagepool_recovery pagepool_wal Boost::headers)
