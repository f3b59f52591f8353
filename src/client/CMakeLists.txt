find_package(OpenSSL REQUIRED)
pagepool_add_module(client pagepool_platform pagepool_protocol OpenSSL::SSL)
