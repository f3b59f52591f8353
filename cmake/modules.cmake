# Defines the static library pagepool_<name> from the .cc files below the current directory.
# The remaining arguments are the libraries that it links.
function(pagepool_add_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  add_library(pagepool_${name} STATIC ${sources})
  target_include_directories(pagepool_${name}
                             PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(pagepool_${name} PUBLIC ${ARGN})
endfunction()
