#pragma once

#include <sys/epoll.h>

#include <algorithm>
#include <cerrno>
#include <cstdint>
#include <vector>

#include "base/result.h"
#include "platform/file_descriptor.h"

namespace pagepool {

// Finds the descriptors whose input another process has not read yet. The cost of a search depends
// only on how many have had input since the last one.
class InputWatcher {
 public:
  Status add_descriptor(int descriptor, std::uint64_t tag) {
    epoll_event event{.events = EPOLLIN, .data = {.u64 = tag}};
    if (::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) != 0)
      return make_system_error(errno, "cannot watch descriptor {}", descriptor);
    events_.emplace_back();
    return {};
  }

  // Call it before closing the descriptor, which stays watched while a duplicate is open.
  void remove_descriptor(int descriptor) {
    if (::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr) == 0) events_.pop_back();
  }

  [[nodiscard]] std::vector<std::uint64_t> list_readable_tags() {
    const int count = events_.empty() ? 0
                                      : ::epoll_wait(epoll_.get(), events_.data(),
                                                     static_cast<int>(events_.size()), 0);
    std::vector<std::uint64_t> tags(std::max(count, 0));
    for (std::size_t index = 0; index < tags.size(); ++index) tags[index] = events_[index].data.u64;
    return tags;
  }

 private:
  FileDescriptor epoll_{::epoll_create1(EPOLL_CLOEXEC)};
  std::vector<epoll_event> events_;  // One for each descriptor.
};

}  // namespace pagepool
