pagepool_add_module(platform pagepool_base uring aio)
