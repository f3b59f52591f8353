add_executable(eviction_benchmark main.cc)
target_include_directories(eviction_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/benchmarks)
target_link_libraries(eviction_benchmark PRIVATE pagepool_bench)
# The hit ratios are deterministic.
add_test(NAME eviction_policy COMMAND eviction_benchmark)
