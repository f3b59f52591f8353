# The production modules, compiled with preemption points. The simulation replaces src/platform, and
# the files below that are the supervisor's and the library's interfaces to the kernel.
set(production_patterns)
foreach(directory base protocol storage storage/map locks layout registry pool access wal volumes checkpoint recovery
        store warm_up resize sizing history library server server/commands server/status server/worker supervisor
        supervisor/restart latency pacing replication replication/consensus replication/membership)
  list(APPEND production_patterns ${PROJECT_SOURCE_DIR}/src/${directory}/*.cc)
endforeach()
file(GLOB production_sources CONFIGURE_DEPENDS ${production_patterns})
foreach(file library/process_local library/server_library supervisor/installed_library
        supervisor/fork_process supervisor/orphaned_processes
        supervisor/pool_setup supervisor/process_control
        supervisor/resource_limits supervisor/run_server supervisor/scheduling
        supervisor/service_manager supervisor/signals supervisor/thread_sample
        replication/socket_network replication/membership/etcd_connection
        replication/membership/etcd_store
        supervisor/restart/preflight supervisor/restart/successor)
  list(REMOVE_ITEM production_sources ${PROJECT_SOURCE_DIR}/src/${file}.cc)
endforeach()
list(APPEND production_sources ${PROJECT_SOURCE_DIR}/src/platform/socket_address.cc)
add_library(pagepool_simulated_modules STATIC ${production_sources})
target_compile_definitions(pagepool_simulated_modules PUBLIC PAGEPOOL_SIMULATION)
# A fortified call would have another name than the one that is wrapped below.
target_compile_options(pagepool_simulated_modules PUBLIC -U_FORTIFY_SOURCE -ffunction-sections
                       -fdata-sections)
set_source_files_properties(${PROJECT_SOURCE_DIR}/src/layout/fingerprint.cc PROPERTIES
                            COMPILE_DEFINITIONS PAGEPOOL_LAYOUT_SOURCE_HASH=0)
target_compile_definitions(pagepool_simulated_modules PRIVATE PAGEPOOL_VERSION="${PROJECT_VERSION}")
# One translation unit per module takes a third of the time.
set_target_properties(pagepool_simulated_modules PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP)
foreach(source ${production_sources})
  file(RELATIVE_PATH relative_path ${PROJECT_SOURCE_DIR}/src ${source})
  string(REGEX MATCH "^[a-z_]+" module ${relative_path})
  set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${module})
endforeach()
target_include_directories(pagepool_simulated_modules
                           PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(pagepool_simulated_modules PUBLIC fmt isal lz4)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(pagepool_simulation ${sources})
set_target_properties(pagepool_simulation PROPERTIES UNITY_BUILD ON)
target_include_directories(pagepool_simulation PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(pagepool_simulation PRIVATE pagepool_simulated_modules)
# So the simulation need not provide what only unreachable production functions call.
target_link_options(pagepool_simulation PRIVATE LINKER:--gc-sections)
# Each has a SIMULATED_FUNCTION.
foreach(function accept4 clock_gettime close epoll_create1 epoll_ctl epoll_wait fcntl getpid
        getsockopt poll pthread_mutex_lock pthread_mutex_unlock recv send shutdown sigaction
        socketpair syscall timerfd_create timerfd_settime _ZNSt13random_device9_M_getvalEv)
  target_link_options(pagepool_simulation PRIVATE LINKER:--wrap=${function})
endforeach()

# The simulation switches stacks and abandons those of killed processes, which ASan cannot follow.
if(PAGEPOOL_SANITIZERS OR PAGEPOOL_FAILPOINTS)
  set_target_properties(pagepool_simulation pagepool_simulated_modules
                        PROPERTIES EXCLUDE_FROM_ALL ON)
else()
  add_test(NAME simulation COMMAND pagepool_simulation 1 3000)
  add_test(NAME group_simulation COMMAND pagepool_simulation --group 1 200)
  add_test(NAME majority_simulation COMMAND pagepool_simulation --group 1 80)
  set_tests_properties(majority_simulation PROPERTIES ENVIRONMENT PAGEPOOL_TEST_FEATURES=majority)
  add_test(NAME packed_simulation COMMAND pagepool_simulation 1 400)
  add_test(NAME packed_group_simulation COMMAND pagepool_simulation --group 1 30)
  set_tests_properties(packed_simulation packed_group_simulation PROPERTIES
                       ENVIRONMENT PAGEPOOL_TEST_FEATURES=packed_log)
  add_test(NAME store_simulation COMMAND pagepool_simulation 1 400)
  set_tests_properties(store_simulation PROPERTIES ENVIRONMENT PAGEPOOL_TEST_FEATURES=segments)
  # The output includes the number of preemption points.
  add_test(NAME simulation_is_deterministic
           COMMAND sh -c "first=$(\"$0\" 1 100) && test \"$first\" = \"$(\"$0\" 1 100)\""
                   $<TARGET_FILE:pagepool_simulation>)
endif()
