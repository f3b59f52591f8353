# These tests fork thousands of times, at a cost proportional to resident memory, so they run in a
# process of their own. A child lives for at most 3 ms and frees less than ASan's quarantine holds.
set(fork_test_filter ConnectionTakeoverTest.*)
add_test(NAME connection_takeover_test COMMAND server_test --gtest_filter=${fork_test_filter})
set_tests_properties(connection_takeover_test
                     PROPERTIES ENVIRONMENT ASAN_OPTIONS=quarantine_size_mb=4)

# tests/unit/<module>/*.cc becomes the executable <module>_test, linked with pagepool_<module>.
file(GLOB entries CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *)
foreach(module ${entries})
  if(IS_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}/${module})
    file(GLOB sources CONFIGURE_DEPENDS ${module}/*.cc)
    add_executable(${module}_test ${sources})
    target_compile_options(${module}_test PRIVATE -O0)  # Halves the compile time of matchers.
    set_target_properties(${module}_test PROPERTIES UNITY_BUILD ON)  # Parses GoogleMock once.
    target_include_directories(${module}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_compile_definitions(${module}_test
                               PRIVATE PAGEPOOL_FIXTURE_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/fixtures")
    target_link_libraries(${module}_test PRIVATE pagepool_${module} GTest::gmock_main rapidcheck)
    add_test(NAME ${module}_test COMMAND ${module}_test --gtest_filter=-${fork_test_filter})
    set_tests_properties(${module}_test PROPERTIES ENVIRONMENT "RC_PARAMS=seed=1")
  endif()
endforeach()

# The pool fixture creates its pool as the supervisor does.
target_link_libraries(checkpoint_test PRIVATE pagepool_resize)
target_link_libraries(pacing_test PRIVATE pagepool_resize)
target_link_libraries(pool_test PRIVATE pagepool_resize)
target_link_libraries(store_test PRIVATE pagepool_resize)
target_link_libraries(wal_test PRIVATE pagepool_resize)
target_link_libraries(bench_test PRIVATE lz4)
# resize/mapping_cost_test.cc counts these calls.
target_link_options(resize_test PRIVATE LINKER:--wrap=mmap,--wrap=mprotect,--wrap=shmat)
