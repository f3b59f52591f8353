cmake_minimum_required(VERSION 3.25)
project(pagepool VERSION 0.6.0 LANGUAGES C CXX)

option(PAGEPOOL_BUILD_SERVER "Build the server and the SQLite extension beside the library"
       ${PROJECT_IS_TOP_LEVEL})
option(PAGEPOOL_BUILD_TESTS "Build the C++ tests and test tools" OFF)
option(PAGEPOOL_FAILPOINTS "Compile the failpoints that the fault tests use" OFF)
set(PAGEPOOL_SANITIZERS "" CACHE STRING "Value of -fsanitize=, such as address,undefined")

if(PROJECT_IS_TOP_LEVEL AND NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()

include(cmake/compiler_options.cmake)
include(cmake/modules.cmake)

# Lowest layer first. A module may link only modules that precede it.
foreach(module base platform storage locks layout latency registry pool access library)
  add_subdirectory(src/${module})
endforeach()
if(PAGEPOOL_BUILD_SERVER)
  foreach(module protocol wal pacing volumes warm_up checkpoint store recovery sizing history resize client replication offline server
                 supervisor bench fleet cli)
    add_subdirectory(src/${module})
  endforeach()
  # Parsing headers takes most of the time in these modules, which serve no request.
  set_target_properties(pagepool pagepool_bench pagepool_fleet pagepool_offline pagepool_recovery
                        pagepool_supervisor PROPERTIES UNITY_BUILD ON)
  add_subdirectory(integrations/sqlite)
  add_subdirectory(benchmarks)
endif()
add_subdirectory(examples)
add_subdirectory(packaging)

if(PAGEPOOL_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
  add_subdirectory(benchmarks/eviction)
endif()
