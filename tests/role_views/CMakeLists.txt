# Checks that `statement` compiles in the module `owner`, and lacks a view in the module `other`.
function(add_view_test name owner other statement)
  foreach(module ${owner} ${other})
    add_test(NAME role_view_${name}_in_${module}
             COMMAND ${CMAKE_CXX_COMPILER} -std=c++20 -fsyntax-only -I${PROJECT_SOURCE_DIR}/src
                     -I${PROJECT_SOURCE_DIR}/include "-DSTATEMENT=${statement}"
                     "-D$<JOIN:$<TARGET_PROPERTY:pagepool_${module},COMPILE_DEFINITIONS>,;-D>"
                     ${CMAKE_CURRENT_SOURCE_DIR}/write_statement.cc
             COMMAND_EXPAND_LISTS)
  endforeach()
  set_tests_properties(role_view_${name}_in_${other}
                       PROPERTIES PASS_REGULAR_EXPRESSION "error: [^\n]*ViewGrantedToThisModule")
endfunction()

if(NOT PAGEPOOL_SANITIZERS AND NOT PAGEPOOL_FAILPOINTS)
  add_view_test(atomic wal checkpoint "header.log.durable_lsn.store(1)")
  add_view_test(plain_value checkpoint wal "header.spare.pending_commit = CheckpointCommit()")
  add_view_test(published_value resize server "header.resize.operation.store({})")
  add_view_test(slot supervisor library "shared.slots[0].incarnation.fetch_add(1)")
  add_view_test(lower_module wal resize "VolumeTable(shared).remove_volume(1)")
endif()
