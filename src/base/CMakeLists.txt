find_package(fmt REQUIRED)
pagepool_add_module(base fmt::fmt isal)
target_compile_definitions(pagepool_base PUBLIC PAGEPOOL_VERSION="${PROJECT_VERSION}")
