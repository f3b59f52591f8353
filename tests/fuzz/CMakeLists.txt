# tests/fuzz/<module>/<name>_fuzzer.cc becomes a libFuzzer executable linked with pagepool_<module>,
# and a test that runs it briefly. <name>_fuzzer.dict beside it is used as its dictionary.
add_custom_target(fuzzers)
file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */*_fuzzer.cc)
foreach(source ${sources})
  cmake_path(GET source PARENT_PATH module)
  cmake_path(GET source STEM name)
  if(PAGEPOOL_SANITIZERS MATCHES fuzzer)
    add_executable(${name} ${source})
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
    add_dependencies(fuzzers ${name})
    file(GLOB dictionary_option ${module}/${name}.dict)
    list(TRANSFORM dictionary_option PREPEND -dict=)
    add_test(NAME ${name}
             COMMAND ${name} -seed=1 -runs=300000 -max_total_time=15 ${dictionary_option})
  else()
    add_library(${name} OBJECT EXCLUDE_FROM_ALL ${source})  # Gives clang-tidy a compile command.
  endif()
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE pagepool_${module})
endforeach()
