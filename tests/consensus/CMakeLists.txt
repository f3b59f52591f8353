# Consensus with a model of the log, the network and etcd. Unlike the unit tests it is optimized,
# because it simulates hours.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(consensus_test ${sources})
set_target_properties(consensus_test PROPERTIES UNITY_BUILD ON)
target_include_directories(consensus_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(consensus_test PRIVATE pagepool_replication GTest::gmock_main)
add_test(NAME consensus_test COMMAND consensus_test)
