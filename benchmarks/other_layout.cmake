# A second release in other-layout/, whose shared arrays all have other offsets. The objects of
# these two sources take precedence over those in pagepool_layout, which therefore needs one object
# per source.
set_target_properties(pagepool_layout PROPERTIES UNITY_BUILD OFF)
add_library(other_layout OBJECT EXCLUDE_FROM_ALL ${PROJECT_SOURCE_DIR}/src/layout/fingerprint.cc
            ${PROJECT_SOURCE_DIR}/src/layout/shared_state.cc)
target_compile_definitions(other_layout PRIVATE PAGEPOOL_LAYOUT_SOURCE_HASH=0
                           PAGEPOOL_LAYOUT_PADDING_BYTES=2101248)
target_link_libraries(other_layout PUBLIC pagepool_access pagepool_locks)

add_library(other_layout_library SHARED EXCLUDE_FROM_ALL $<TARGET_OBJECTS:pagepool_library>)
target_link_libraries(other_layout_library PRIVATE other_layout)
pagepool_restrict_exports(other_layout_library ${PROJECT_SOURCE_DIR}/src/library/exports.map)
set_target_properties(other_layout_library PROPERTIES SOVERSION ${PROJECT_VERSION_MAJOR})

add_executable(pagepool_other_layout EXCLUDE_FROM_ALL $<TARGET_OBJECTS:pagepool>)
target_link_libraries(pagepool_other_layout PRIVATE other_layout
                      $<TARGET_PROPERTY:pagepool,LINK_LIBRARIES>)
add_dependencies(pagepool_other_layout other_layout_library pagepool)
set_target_properties(other_layout_library pagepool_other_layout PROPERTIES OUTPUT_NAME pagepool
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/other-layout
                      RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/other-layout)
