if(NOT PROJECT_IS_TOP_LEVEL)
  return()
endif()

set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
add_executable(bank_server bank/server.c bank/accounts.c)
add_executable(bank_workload bank/workload.c)
target_link_libraries(bank_server PRIVATE pagepool::pagepool)
