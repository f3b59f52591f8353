pagepool_add_module(wal pagepool_access)
pagepool_grant_views(wal WAL_WRITER)
