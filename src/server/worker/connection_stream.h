#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "layout/connection_table.h"

namespace pagepool {

inline constexpr std::uint32_t kMaxReceiveBytes = 256 * kKiB;  // For one receive_input().

// The bytes of one connection: its socket, its buffers in shared memory and its committed state.
// A new object for the same record continues at the exact byte, whenever the last one ended.
class ConnectionStream {
 public:
  ConnectionStream(const ConnectionTable& table, ChannelIndex channel_index, int socket);

  // A private copy. Changes to it, and output appended at `output_end`, count after commit_state().
  [[nodiscard]] ConnectionState& get_state() { return state_; }
  [[nodiscard]] const ConnectionState& get_state() const { return state_; }
  void commit_state();

  // Returns the unanswered input. It moves only in calls that receive input or free memory.
  [[nodiscard]] std::string_view get_input() const {
    return {input_.bytes.data() + state_.input_begin, state_.input_end - state_.input_begin};
  }
  [[nodiscard]] char* get_output_buffer() const { return output_.bytes.data(); }
  [[nodiscard]] bool has_unsent_output(std::uint32_t withheld_bytes = 0) const {
    return state_.output_begin + withheld_bytes < state_.output_end;
  }

  // Each makes at most one system call.
  void receive_input(std::uint32_t max_size_bytes);
  void send_output(std::uint32_t withheld_bytes);  // Keeps that many at the end of the output.

  // Records edge-triggered events. `has_hangup` means that the peer sends nothing further.
  void set_readable(bool has_hangup) {
    is_readable_ = !has_input_ended_;
    has_hangup_ |= has_hangup;
  }
  void set_writable() { is_output_blocked_ = false; }

  [[nodiscard]] bool is_readable() const { return is_readable_; }
  [[nodiscard]] bool is_output_blocked() const { return is_output_blocked_; }
  [[nodiscard]] bool has_hangup() const { return has_hangup_; }
  [[nodiscard]] bool has_input_ended() const { return has_input_ended_; }
  [[nodiscard]] bool has_failed() const { return has_failed_; }

  // Frees a bounded part of the memory that the buffers have not needed since the last call,
  // unless another worker is freeing memory.
  void trim_buffers();
  // Frees all memory that the buffers do not need now.
  void release_unused_memory();
  [[nodiscard]] bool has_large_buffers() const { return record_.has_large_buffers(); }

 private:
  struct Buffer {
    void record_use(std::uint32_t size_bytes);
    void trim_memory(std::uint32_t used_bytes, Atomic<TimePoint>& lease_end_time);
    void release_unused_memory(std::uint32_t used_bytes);

    std::span<char> bytes;
    Atomic<std::uint32_t>& allocated_bytes;
    std::uint32_t peak_bytes = 0;  // Since the last trim, in multiples of kRetainedBufferBytes.
    std::uint32_t oversize_count = 0;
  };

  void compact_input();
  void advance_output(std::uint32_t sent_bytes);
  [[nodiscard]] ConnectionCommit& get_commit() const { return record_.commits[commit_count_ % 2]; }

  ServerState& server_;
  ConnectionRecord& record_;
  int socket_;
  std::uint32_t commit_count_;
  ConnectionState state_;
  Buffer input_;
  Buffer output_;
  Buffer snapshot_;
  bool is_readable_ = true;
  bool has_hangup_ = false;
  bool has_input_ended_ = false;
  bool is_output_blocked_ = false;
  bool has_failed_ = false;
};

}  // namespace pagepool
