# The production modules, compiled with preemption points. The simulation replaces src/platform.
set(production_patterns)
foreach(module base storage layout registry pool access wal checkpoint recovery resize)
  list(APPEND production_patterns ${PROJECT_SOURCE_DIR}/src/${module}/*.cc)
endforeach()
file(GLOB production_sources CONFIGURE_DEPENDS ${production_patterns})
add_library(pagepool_simulated_modules STATIC ${production_sources})
target_compile_definitions(pagepool_simulated_modules PUBLIC PAGEPOOL_SIMULATION)
set_source_files_properties(${PROJECT_SOURCE_DIR}/src/layout/fingerprint.cc PROPERTIES
                            COMPILE_DEFINITIONS PAGEPOOL_LAYOUT_SOURCE_HASH=0)
target_include_directories(pagepool_simulated_modules PUBLIC ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(pagepool_simulated_modules PUBLIC fmt isal)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(pagepool_simulation ${sources})
target_include_directories(pagepool_simulation PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(pagepool_simulation PRIVATE pagepool_simulated_modules)
target_link_options(pagepool_simulation PRIVATE
                    LINKER:--wrap=close,--wrap=pthread_mutex_lock,--wrap=pthread_mutex_unlock)

# The simulation switches stacks and abandons those of killed processes, which ASan cannot follow.
if(PAGEPOOL_SANITIZERS OR PAGEPOOL_FAILPOINTS)
  set_target_properties(pagepool_simulation pagepool_simulated_modules
                        PROPERTIES EXCLUDE_FROM_ALL ON)
else()
  add_test(NAME simulation COMMAND pagepool_simulation 1 2000)
endif()
