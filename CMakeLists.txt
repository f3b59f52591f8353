cmake_minimum_required(VERSION 3.25)
project(pagepool VERSION 0.1.0 LANGUAGES C CXX)

option(PAGEPOOL_BUILD_TESTS "Build the C++ tests and test tools" OFF)
option(PAGEPOOL_FAILPOINTS "Compile the failpoints that the fault tests use" OFF)
set(PAGEPOOL_SANITIZERS "" CACHE STRING "Value of -fsanitize=, such as address,undefined")

if(PROJECT_IS_TOP_LEVEL AND NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()

include(cmake/compiler_options.cmake)
include(cmake/modules.cmake)

# Lowest layer first. A module may link only modules that precede it.
foreach(directory
    src/base src/platform src/protocol src/storage src/layout src/registry src/pool src/access
    src/writeback src/resize src/client src/library src/server src/bench src/fleet src/cli
    integrations/sqlite examples packaging)
  if(EXISTS ${PROJECT_SOURCE_DIR}/${directory}/CMakeLists.txt)
    add_subdirectory(${directory})
  endif()
endforeach()

if(PAGEPOOL_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()
