#include "platform/background_task.h"

#include <system_error>
#include <thread>

namespace pagepool {

Status start_thread(std::function<void()> function) {
  try {
    std::thread(std::move(function)).detach();
  } catch (const std::system_error& error) {
    return make_system_error(error.code().value(), "cannot start a thread");
  }
  return {};
}

}  // namespace pagepool
