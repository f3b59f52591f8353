pagepool_add_module(recovery pagepool_access)
# It runs before the services start.
pagepool_grant_views(recovery SUPERVISOR WAL_WRITER CHECKPOINTER)
