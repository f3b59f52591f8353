pagepool_add_module(layout pagepool_platform)

include(${PROJECT_SOURCE_DIR}/cmake/layout_hash.cmake)
pagepool_hash_layout(${PROJECT_SOURCE_DIR}/src source_hash hashed_paths)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${hashed_paths})
set_source_files_properties(fingerprint.cc PROPERTIES
                            COMPILE_DEFINITIONS PAGEPOOL_LAYOUT_SOURCE_HASH=${source_hash})
