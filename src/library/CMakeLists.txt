pagepool_add_module(library pagepool_access pagepool_locks)

# Links `target` so that it exports only the symbols that `version_script` names. It cannot be
# unloaded, because a thread that has used a handle runs library code when it exits.
function(pagepool_restrict_exports target version_script)
  target_link_options(${target} PRIVATE LINKER:--version-script=${version_script}
                      LINKER:-z,nodelete LINKER:--as-needed LINKER:--gc-sections)
  set_target_properties(${target} PROPERTIES LINK_DEPENDS ${version_script})
endfunction()

add_library(pagepool_shared SHARED $<TARGET_OBJECTS:pagepool_library>)
add_library(pagepool::pagepool ALIAS pagepool_shared)
set_target_properties(pagepool_shared PROPERTIES OUTPUT_NAME pagepool EXPORT_NAME pagepool
                      VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR})
target_include_directories(pagepool_shared INTERFACE
                           $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(pagepool_shared PRIVATE pagepool_access pagepool_locks)
pagepool_restrict_exports(pagepool_shared ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
