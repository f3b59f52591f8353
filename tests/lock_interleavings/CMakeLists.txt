# The lock protocol, compiled with a preemption point before each atomic operation. It switches
# stacks, which ASan cannot follow.
if(NOT PAGEPOOL_SANITIZERS AND NOT PAGEPOOL_FAILPOINTS)
  add_executable(lock_interleavings_test lock_interleavings_test.cc
                 ${PROJECT_SOURCE_DIR}/src/locks/owner_record.cc)
  target_compile_definitions(lock_interleavings_test PRIVATE PAGEPOOL_SIMULATION)
  target_include_directories(lock_interleavings_test PRIVATE ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(lock_interleavings_test PRIVATE pagepool_base GTest::gtest_main)
  add_test(NAME lock_interleavings_test COMMAND lock_interleavings_test)
endif()
