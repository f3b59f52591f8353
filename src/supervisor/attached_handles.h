#pragma once

#include <functional>
#include <unordered_map>

#include "layout/attach_protocol.h"
#include "server/event_loop.h"
#include "supervisor/channel_allocator.h"
#include "supervisor/installed_library.h"
#include "supervisor/instance.h"

namespace pagepool {

// The supervisor's side of layout/attach_protocol.h, and its resources for each library handle.
class AttachedHandles {
 public:
  // Its socket, its pidfd and its wake pipe. That of another user also has a kill pipe.
  static constexpr std::size_t kDescriptorsPerHandle = 3;

  // `on_hangup` is called when the owner of a slot has probably ended.
  AttachedHandles(const RunningInstance& instance, EventLoop& loop, ChannelAllocator& channels,
                  std::function<void(SlotIndex)> on_hangup)
      : instance_(instance), loop_(loop), channels_(channels), on_hangup_(std::move(on_hangup)) {}

  // Answers the AttachRequest that is readable on `socket`.
  void attach_handle(FileDescriptor socket);

  // Call it when the slot's owner has ended, after its frames have been reclaimed.
  // Returns false while it has pending requests: the library finds those by the slot.
  [[nodiscard]] bool try_release_slot(SlotIndex slot_index);

  // Signals the process that owns the slot. Signal 0 only checks the permission.
  Status signal_owner(SlotIndex slot_index, int signal_number) const;
  // The same for the pidfd `process`. Without permission it uses a kill pipe of the process.
  Status signal_process(const FileDescriptor& process, int pid, int signal_number) const;

  [[nodiscard]] std::size_t get_descriptor_count() const {
    return handles_.size() * kDescriptorsPerHandle + kill_pipes_.size();
  }

 private:
  struct Handle {
    ChannelIndex channel_index;
    FileDescriptor socket;
    FileDescriptor process;  // A pidfd.
    FileDescriptor wake_pipe;
    EventLoop::Watch socket_watch;
    EventLoop::Watch process_watch;
  };

  Status register_handle(FileDescriptor& socket);
  Status create_lock_table();
  Status watch_handle(SlotIndex slot_index);
  void answer_request(SlotIndex slot_index, const Result<AttachRequest>& request);
  void check_huge_page_use(int pid);
  void handle_socket_input(SlotIndex slot_index);
  void handle_hangup(SlotIndex slot_index, EventLoop::Watch& watch);

  const RunningInstance& instance_;
  EventLoop& loop_;
  ChannelAllocator& channels_;
  std::function<void(SlotIndex)> on_hangup_;
  std::unordered_map<SlotIndex, Handle> handles_;
  std::unordered_map<SlotIndex, FileDescriptor> kill_pipes_;  // See layout/attach_protocol.h.
  std::optional<LockSegment> lock_table_;                     // Unless the start has found one.
  FileDescriptor library_file_ = open_installed_library();
  bool has_warned_of_small_pages_ = false;
};

// Returns a pidfd.
Result<FileDescriptor> open_process(int pid);

// Sends the AttachReply of a failed request.
void send_attach_error(const FileDescriptor& socket, const Error& error);

}  // namespace pagepool
