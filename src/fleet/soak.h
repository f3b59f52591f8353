#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/result.h"

namespace pagepool {

struct SoakOptions {
  std::string hosts_path;
  std::string output_directory;  // Must be missing or empty.
  std::vector<std::string> bench_arguments;
};

// Runs one `pagepool bench` per host, all at once, and returns the paths of their reports in the
// order of the hosts. A run that could not start leaves no report. An exit signal ends the runs.
Result<std::vector<std::string>> run_soak(
    const SoakOptions& options,
    const std::function<void(const std::string& text)>& report_progress);

}  // namespace pagepool
