#pragma once

namespace pagepool::library {

// Whether a SQLite extension from before 0.6.0 is on the calling thread's stack, directly or behind
// another library. It locks the server's volume files, which excludes no later extension.
[[nodiscard]] bool is_called_by_outdated_extension();

}  // namespace pagepool::library
