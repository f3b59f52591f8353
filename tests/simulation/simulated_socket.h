#pragma once

#include <string>

namespace pagepool::simulation {

// Makes `new_path` lead to the socket that listens on `path`, as link(2) would.
void link_socket(const std::string& path, const std::string& new_path);

}  // namespace pagepool::simulation
