file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(pagepool_sqlite MODULE ${sources})
set_target_properties(pagepool_sqlite PROPERTIES PREFIX "")
target_include_directories(pagepool_sqlite PRIVATE ${PROJECT_SOURCE_DIR}/integrations
                           ${PROJECT_SOURCE_DIR}/include)
# The extension contains the library, but LINK_ONLY keeps the headers of src/ from it.
target_link_libraries(pagepool_sqlite PRIVATE $<LINK_ONLY:pagepool_library> fmt)
pagepool_restrict_exports(pagepool_sqlite ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
