# Defines the static library pagepool_<name> from the .cc files below the current directory.
# The remaining arguments are the libraries that it links.
function(pagepool_add_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  add_library(pagepool_${name} STATIC ${sources})
  target_include_directories(pagepool_${name}
                             PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(pagepool_${name} PUBLIC ${ARGN})
  target_compile_definitions(pagepool_${name} PRIVATE PAGEPOOL_MODULE)
endfunction()

# Lets a module write the shared memory of the given roles; see src/platform/role_view.h.
function(pagepool_grant_views name)
  list(TRANSFORM ARGN PREPEND PAGEPOOL_VIEW_)
  target_compile_definitions(pagepool_${name} PRIVATE ${ARGN})
endfunction()
