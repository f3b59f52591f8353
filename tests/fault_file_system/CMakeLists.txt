find_package(PkgConfig REQUIRED)
pkg_check_modules(FUSE REQUIRED IMPORTED_TARGET fuse3>=3.12)

add_executable(fault_file_system fault_rules.cc main.cc operations.cc volatile_disk.cc)
target_compile_definitions(fault_file_system PRIVATE FUSE_USE_VERSION=312)
target_include_directories(fault_file_system PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(fault_file_system PRIVATE PkgConfig::FUSE pagepool_platform)
