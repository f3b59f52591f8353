#include "platform/cpu_load.h"

#include <sys/sysinfo.h>

#include <ctime>
#include <fstream>
#include <string>

namespace pagepool {

bool is_host_saturated() {
  static const int kCpuCount = ::get_nprocs();
  std::ifstream file("/proc/loadavg");
  std::string load_average;
  int runnable_count = 0;
  file >> load_average >> load_average >> load_average >> runnable_count;
  return runnable_count > kCpuCount;
}

Duration get_thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace pagepool
