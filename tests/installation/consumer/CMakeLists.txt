cmake_minimum_required(VERSION 3.25)
project(consumer LANGUAGES C)

if(PAGEPOOL_URL)
  include(FetchContent)
  FetchContent_Declare(pagepool GIT_REPOSITORY ${PAGEPOOL_URL} GIT_TAG main)
  FetchContent_MakeAvailable(pagepool)
else()
  find_package(pagepool 0.1 REQUIRED)
endif()

add_executable(consumer consumer.c)
target_link_libraries(consumer PRIVATE pagepool::pagepool)
